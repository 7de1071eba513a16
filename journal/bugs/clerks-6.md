# clerks-6: `tally bulk` died of SIGPIPE after it had paid

- **Found by** a model tester of the clients and connectors.
- **How it showed.** With its output pipe closed, it booked the file and ended by signal 13, not with exit code 8.
- **Cause.** Only single commands took the signal.
- **Fix.** `tally bulk` takes it too. A hang-up still ends a run, which may be long and can be resumed.
- **Test.** `TestAFileThatIsPaidIntoAClosedPipeExitsAsSaved`.
- **Cost.** None.
