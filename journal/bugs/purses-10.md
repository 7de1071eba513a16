# purses-10: the advice for next month's batch could pay a line twice

Ended by [named batches](../bulk-sender.md). See `TestAFileWhoseRestWentInAnotherIsPaidUnchangedUnderABatch`. The notes below are from before that.

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** An interrupted payroll had one line paid by hand, and its rest from a new file, as advised. Next month `--batch` asked to finish the first run. That stopped for ever, or paid the line again if the rest had over 1,000 lines.
- **Cause.** The message knew only one way on. And the rest's lines used up the search's 1,000 movements, though they matched.
- **Fix.** The message says to leave such a run unfinished, and to change a memo. Since a file was begun, equal lines of other files count as matches, so the search goes on past them.
- **Why the rest stays.** A run that was given up looks just like one that is to be finished. Letting a flag pass it would pay the first run's lines twice for anybody who adds that flag to an interrupted command.
  The refusal pays nothing, and its message gives a way on that works.
- **Test.** `TestAFileWhoseRestWentInAnotherIsNotFinishedAgain`.
- **Cost.** A run that stops reads one entry for each line that another file has paid since. Not measured.
