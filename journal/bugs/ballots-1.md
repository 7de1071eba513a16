# ballots-1: a voter that went back to before a change of membership forked the log beside a learner

**Found by** a model tester, who tested the voters' defence against memory snapshots, and `tally resume`.

**How it showed.** After a reboot or a replacement that followed the snapshot, two voters kept the learner's later certificate, and went on with another history all the same.

**Cause.** That certificate bore none of the keys that the old membership lists, and the handover, which did, never reached the core.

**Fix.** The core also gets the handover that ended its epoch, which exposes the signer. And a proven voter abstains while a witness has proved a later epoch, so it is enough that either of the two hears the learner.
Two healthy voters lose nothing by that: one of them signed in the later epoch, and feeds the other.

**Test.** `TestAVoterTakesNoPartInAnEpochThatAWitnessHasProvedOver` in `internal/testing/sim`, with a planted bug, and `TestALearnerFindsOutAVoterThatGoesBackToBeforeAReplacement` in `internal/ops/operator`.

**Cost.** None known.
