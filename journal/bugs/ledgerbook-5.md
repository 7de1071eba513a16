# ledgerbook-5: a second power cut just as the log resumed made `tally resume` refuse a true word

Partly fixed: not if every learner was away, or had only just started, while the log briefly went on, unless this folder gave the permit for that. It then takes `--no-witnesses`.

- **Found by** a model tester who checked a record of the ledger's answers under faults.
- **How it showed.** The voters lost power again within 0.1 s of the first new certificate. Learners that had run throughout were called over 5 s behind.
- **Cause.** Log time leaps by the outage with that certificate, and a learner counts only what it had seen before its last barrier.
- **Fix.** With each permit the folder keeps where the log had stopped, and the time. If the disks end within 5 s of that time, witnesses are measured against the earlier end. The message and the runbook name the rest.
- **Test.** `TestTheOutageBeforeALogThatStoppedAgainAtOnceIsNotHeldAgainstWitnesses` in `internal/ops/operator`, for the rule. The tester's script failed before and passes now.
- **Cost.** A file, `outage.json`. A copy from the first 5 s after a resume is now judged like one from the outage before it.
- **What is left** is the expected failure `TestALearnerThatMissedOnlyAMomentBetweenTwoStandstillsIsAWitness`. A learner that copies a merged block cannot tell a leap of log time from a log that ran without it.
  Only the voters' disks could say how long the log really ran, and a voter that caught up has merged blocks too. That takes a new record and a new field, in the one check whose mistakes are forks, to save a flag that the refusal names. It was not written.
- **A second way.** A model tester's recorder showed it with no earlier resume: the log went on by itself for under a second between two standstills.
  A running learner now counts a block as its own if its log time was within 1.5 s of the learner's clock as it came. Restored disks certify nothing new, so they have no such block to give. A wrong clock leaves the learner in doubt, as before, unless it is slow by just the age of those disks.
  `TestALearnerThatSawTheLogGoOnForAMomentIsItsWitness` in `internal/recovery/witness` was seen to fail without it. The recorder's run depends on timing, and was not repeated. What is left needs a learner that was itself away for that moment.
