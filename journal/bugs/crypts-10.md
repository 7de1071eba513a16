# crypts-10: a dead voter's finding of a loss stops learners' pruning

Partly fixed: if a true loss is mended while the voter that logged it is down, its finding stands until it is back or replaced.

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** A voter took throttling for a loss, logged that, and died. Learners stopped pruning, and only `voter_unreachable` stood.

**Cause.** Only a seat can take its own finding back.

**Fix.** The false finding is gone with crypts-3. The other voters' later findings cannot overrule a true one, since their round of the archive may take hours to reach that group.

**Test.** That of crypts-3, and `TestADeadVotersFindingOfALossLapses` in `internal/node/archivist`, an expected failure.

**Cost.** None.
