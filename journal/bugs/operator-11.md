# operator-11: `rotate-ca finish` retired a CA that two voters still used

- **Found by** a model tester of the operator's tools.
- **How it showed.** Two copies of `credential.pem` had failed, and the log stopped.
- **Cause.** `finish` went by the folder's records.
- **Fix.** It looks at the certificate that each node shows, and refuses while one is from the old CA. Without `--force` it also needs an answer from every voter. `send_to_nodes` stops at a failed copy.
- **Test.** `TestARotationIsNotFinishedWhileAVoterUsesTheOldRoot` in `internal/credentials/enrolment`.
- **Cost.** With no cluster to ask, `finish` takes `--force`.
