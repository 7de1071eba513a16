# callers-3: a Go program that ran for under 30 s never renewed or learned of a revocation

- **Found by** a model tester of the clients and connectors.
- **How it showed.** A job from cron let its self-renewing credential end, and went on reading from a revoked learner.
- **Cause.** The library slept 30 s before its first refresh, and `Close` ended that sleep.
- **Fix.** A new reader refreshes at once if its certificate is due, or if no process has asked from that folder for 30 s. `Close` waits for that. The command uses the same rule, in place of its hour.
- **Test.** `TestAProgramThatRunsForAMomentRenewsAndLearnsOfRevocations` in `internal/credentials/enrolment`.
- **Cost.** One more handshake in 30 s for each folder, or for each process if the folder is read-only. `Close`, or the start of a command, may then take 3 s if no node answers. The reads of that first process do not wait, so they may still go to a revoked node.
