# ledgerbook-5: a second power cut just as the log resumed made `tally resume` refuse a true word

Partly fixed: not if the first standstill ended with no permit from this folder, if that host's clock is over 5 s off, or if no barrier came back in the log's first 5 s. The learner then cannot know, and it takes `--no-witnesses`.

- **Found by** a model tester who checked a record of the ledger's answers under faults.
- **How it showed.** The voters lost power again within 0.1 s of the first new certificate. Learners that had run throughout were called over 5 s behind.
- **Cause.** Log time leaps by the outage with that certificate, and a learner counts only what it had seen before its last barrier.
- **Fix.** With each permit the folder keeps where the log had stopped, and the time. If the disks end within 5 s of that time, witnesses are measured against the earlier end. The message and the runbook name the rest.
- **Test.** `TestTheOutageBeforeALogThatStoppedAgainAtOnceIsNotHeldAgainstWitnesses` in `internal/ops/operator`, for the rule. The tester's script failed before and passes now.
- **Cost.** A file, `outage.json`. A copy from the first 5 s after a resume is now judged like one from the outage before it.
- **What is left** is the expected failure `TestALearnerThatMissedOnlyAMomentBetweenTwoStandstillsIsAWitness`. A learner that copies a merged block cannot tell a leap of log time from a log that ran without it.
  Only the voters' disks could say how long the log really ran, and a voter that caught up has merged blocks too. That takes a new record and a new field, in the one check whose mistakes are forks, to save a flag that the refusal names. It was not written.
