# ledgerbook-1: a learner whose syncs hung passed every probe, with no alarm

**Found by** a model tester of the core.

**How it showed.** After 45 s in one `fsync`, `/livez` gave 200 and `tally status --wait` exited 0.

**Cause.** Only a voter's syncs were timed.

**Fix.** The store times its syncs, and raises `disk_stuck` after 10 s. `tally status --wait` then waits, and `/livez` fails after 30 s.

**Test.** `TestALearnerWhoseSyncHangs` in `internal/testing/alarms`, `TestASyncThatHangsInACheckpointRaisesTheAlarm`, and `TestLivenessFailsOnlyWhileTheNodesOwnWorkStandsStill`.

**Cost.** One new alarm.
