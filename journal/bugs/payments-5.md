# payments-5: a file that was interrupted before the switch had lines paid twice after it

Ended by [named batches](../bulk-sender.md). See `TestALineFromBeforeTheUpgradeIsNotPaidAgainHoweverBusyItsAccountIs`. The notes below are from before that.

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** A file was killed under rules 1, and its 56 unpaid lines were also put in a new file. After the switch both were paid, in either order, with exit 0.
- **Cause.** The rest of such a file still went by ids. The ledger did not remember those lines, and the open chunk was not checked against other files.
- **Fix.** Once the ledger counts, each open id is settled by logging an opaque entry under it: that clashes if the line is saved, and otherwise keeps it from ever being. The lines that are left go as a counted file. The progress file notes this in a line that earlier releases refuse. A run that is under way looks for the switch before each chunk. A progress file whose claim a successor has lost is refused if a copy was sent.
- **Test.** `TestAFileThatWasInterruptedBeforeTheSwitchIsFinishedUnderTheLedgersCount`, `TestARunByIDsNoticesTheSwitch`, `TestLinesThatWereSavedUnderIDsNowExpiredAreNotSentAgain`, `TestAProgressFileWhoseClaimIsLostDoesNotRepeatACopy`. For the lines that are not remembered, `TestLinesThatWentByIDsAroundTheSwitchAreNotPaidAgain`. The tester's script was run with `--in-order` on the run that it interrupts, which [payments-4](payments-4.md) had made too quick to cut. That copy fails without the fix.
- **Cost.** Up to 4,096 opaque entries and one row for such a file, and a barrier for each chunk under rules 1. Still not remembered are the chunk that is in flight at the switch, lines in a file that also has ids, and what the second release's command sends. To the ledger those are plain transfers. The question that `--new` answers now names them.
- **Why the rest stays.** Nothing in those entries marks them as lines, and entries must replay as they did, so the ledger cannot remember them. It does know that the name has sent such a file, and so every later file
  is refused until the user gives `--new` for those lines. One is paid twice only if that word is false, and the line is beyond what is then read: 16,000 movements on each side, none of them from the archive. The run says that it could not compare all.
  The limit was 1,000, and the expected failure now buries its line under 17,000.
