# remitters-1: a file that was cut across the upgrade was paid again from its first line

- **Found by** a model tester.
- **How it showed.** 9981875a's run was interrupted, and the script's `--again` then had a named batch pay every line.
- **Cause.** That flag returned before the old row was read. The report also spoke for named runs, whose rows it had not read.
- **Fix.** A half-paid row stops the file unless its index is waived (`findEarlierFile`). So does any old run that had a name, since its row cannot be found without that.
- **Test.** `TestRepeatsDoesNotCoverAFileThatAnEarlierReleaseLeftHalfPaid`, and the mistyped name in `TestFilesOfTheLastReleaseAreNotPaidAgain`.
- **Cost.** Two queries for a new batch. A file that the fourth release paid under a name needs `--waive-before` once.
