# rotation-3: a rotation locked out a user whom only a lost copy of the folder knew to be renewed

- **Found by** a model that was fixing [badges-5](badges-5.md), by reading.
- **How it showed.** `rotate-ca finish` exited with 0, and the renewed credential no longer worked.
- **Cause.** The renewal was made while the log was unreachable, and nothing else had a trace of it.
- **Fix.** Where the voters issue, the folder renews a user only if the log lists the new key. Nodes and admins are still renewed without the log, since it may be waiting for them, and are listed at their first use.
- **Test.** `TestNoRenewalThatARotationCouldMissIsMadeForAUser` in `internal/credentials/enrolment`.
- **Cost.** Such a user renews through the voters, or waits for the log.
