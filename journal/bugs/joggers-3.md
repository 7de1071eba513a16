# joggers-3: a pruned successor cannot finish a file that was handed over to the ledger's count

Ended by [named batches](../bulk-sender.md). See `TestAPrunedSuccessorFinishesAFileAndSendsAgainWhatItLost`. The notes below are from before that.

- **Found by** a model tester of the fixes of runners' finds.
- **How it showed.** A file was interrupted before and after the switch, the voters pruned, and a successor inherited every entry. The run exits 5 with its lines in doubt, even if the file was finished.
- **Cause.** A successor believes no recorded withdrawal of another cluster, and pruned voters cannot say again what became of the ids.
- **What is left.** No code was tried. A withdrawal that recorded where the log ended could be judged as a finished chunk is.
