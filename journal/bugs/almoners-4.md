# almoners-4: the retry of one line reads its whole file back from the archive

Ended by [named batches](../bulk-sender.md). See `TestARetryReadsNoEntryOfItsOwnFile`. The notes below are from before that.

- **Found by** a model tester of the fixes to bulk files.
- **How it shows.** One of 10,000 salaries was refused. With the payroll in an archive that answers in 30 ms, the retry took 330 s, against 0.6 s at 9bca2f6. No answer was wrong.
  Since [pursers-1](pursers-1.md), a resumed file with references does the same, unless it is given `--new`: 20,000 requests in one run, and no line after 90 s with that archive.
- **Cause.** The debited account is read first, and it holds all of the file's own lines.
- **Test.** `TestARetryOfOneLineDoesNotReadItsWholeFileBack` in `internal/ops/bulk` is expected to fail. It counts bytes, and has no archive.
