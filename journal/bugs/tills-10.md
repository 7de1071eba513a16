# tills-10: a retry was stopped by an archive that it did not need

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** With the archive away, `--skip-paid` said that a history could not be read back, though all since the last attempt was on the nodes.
- **Cause.** A page of history ran past the last attempt into the archive, and failed whole.
- **Fix.** Pages end at the archive. A retry turns to it only for an entry since its last attempt.
- **Test.** `TestARetryNeedsNoArchiveForEntriesBeforeItsLastAttempt`.
- **Cost.** One or two more requests for an account whose history reaches the archive. Nodes of the third release do not end a page there.
