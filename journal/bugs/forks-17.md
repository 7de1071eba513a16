# forks-17: a wiped voter first voted under its replaced notary

**Found by** a model tester of forks and notaries.

**How it showed.** A wiped voter whose old notary still ran was readmitted twice.

**Cause.** It asked its peers for a later notary only while the one in its settings was silent.

**Fix.** It asks them before it opens any record. If it lacks its listed key, it waits until one has answered.

**Test.** `TestAWipedVoterOpensNoRecordAtItsReplacedNotary` and `TestAWipedVoterThatReachesNoPeerOpensNoRecord` in `internal/ops/operator`.

**Cost.** A voter that needs a new record starts up to 2 s later while a peer's host drops packets.
