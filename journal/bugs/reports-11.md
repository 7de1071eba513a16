# reports-11: a voter that missed a forced rotation could not form a quorum

- **Found by** a model tester of the failures that operators of similar systems have reported.
- **How it showed.** Its renewal needed the log, which needed it.
- **Cause.** A renewal failed unless its row was logged, and `--force` did not wait for running voters.
- **Fix.** After 2 s a listed key is renewed with its listed end, and the row is logged later. `--force` waits for every seated voter that answers.
- **Test.** `TestAVoterThatMissedAForcedRotationRenewsWithNoQuorum` in `internal/credentials/enrolment`.
- **Cost.** If the issuing voter restarts before it has logged the row, `holders` shows that holder as behind until its next renewal.
