# crypts-10: a dead voter's finding of a loss stopped learners' pruning

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** A voter took throttling for a loss, logged that, and died. Learners stopped pruning, and only `voter_unreachable` stood.

**Cause.** Only a seat could take its own finding back.

**Fix.** The false finding is gone with crypts-3. A true one is taken back by another voter, once that has checked every group since the seat fell silent, and missed nothing.
The voter logs it again on its return, if it still misses objects. Learners check what they drop in any case.

**Test.** That of crypts-3, `TestLearnersPruneOnceALossThatADeadVoterLoggedIsMended` in `internal/testing/oldcluster`, and `TestASilentVotersLossLapsesOnlyAfterAWholeRound` in `internal/node/archivist`.

**Cost.** A round takes 5 s for each 16.7 million entries. It samples heads, so a damaged one that only the dead voter met is forgotten, as at that voter's restart.
