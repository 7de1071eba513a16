# drills-4: a voter that was lost while another took a notary stopped the log

**Found by** a model tester of the operator's drills.

**How it showed.** Voter c was lost amid `tally upgrade finish --notary` or `tally notary replace`. The other two had all their data, and no command let them go on.

**Cause.** A voter gave up its proven key as soon as it had another notary, and needed both peers to admit the next.

**Fix.** It opens a record at the next notary, asks for a key under it as in a move, and votes under the old key and record until that is listed. Then it starts again under the next record.
Recording each sync at both notaries was weighed, and is not needed: nothing is said under the next key before it is listed, so its record can stay untouched, and only one disk can then move it.
The turns that the log handed out are gone. No stored or signed format changed, and the fifth release's leaders list the key as they do a move's.

**Test.** `TestAVoterTakesItsNextNotaryBesideOnePeer` in `internal/ops/operator`. In `internal/testing/sim`, `TestNoFaultAtAnyStepOfAChangeOfNotaryNeedsAnOperator` and `TestACopyFromAmidAChangeOfNotaryIsRefused`. Both notarised models make such changes at random.

**Cost.** The old notary must run until the command has ended. A voter that takes its first notary has none until its key is listed. Voters that start again together, or beside a lost third, wait 2 s for witnesses.
