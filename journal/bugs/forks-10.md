# forks-10: after a power cut the log waited for a lagging voter to catch up

**Found by** a model tester of forks and notaries.

**How it showed.** One voter was copying 60 MB over a slow link when the power failed. The other two were whole, and saved nothing until it had finished.

**Cause.** A permit's quorum needs an answer from every process that it names, and a voter answers only in its own term, with the batches in hand.

**Fix.** A lagging voter that holds the permit, and has no part in a slot, answers for it as a lost disk would. Its veto stands, and both other disks must be sound.

**Test.** `TestAnUnattendedStartDoesNotWaitForAVoterToCatchUp` in `internal/testing/sim`.

**Cost.** That voter is readmitted in an epoch of its own.
