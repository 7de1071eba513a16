# ci-3: a test's sender could finish before its fault

Fixed. The fault was the tests'.

- **Found by** a model tester, in one of two full runs of CI on e0dc65d7.
- **How it showed.** `TestFilesOfTheLastReleaseAreNotPaidAgain` wanted "from line 100001 on", and was rightly told that no line was left.
- **Cause.** The helper `during` polled a balance, and fired its fault once that had moved or the sender had ended. Nothing held the sender back. Its other callers could pass without having interrupted anything.
- **Fix.** Senders and voters run in turns, so that a turn pays at most one window of lines however the machine schedules them. The fault comes while the senders are frozen.
  `during` fails if every sender has ended by then, `killDuring` demands a death by the kill, and the test demands that some lines are paid and some are not.
- **Test.** The five callers of `during` in `internal/ops/cli`.
- **Cost.** None to the product.
