# forks-17: a wiped voter first voted under its replaced notary

**Found by** a model tester of forks and notaries.

**How it showed.** A wiped voter whose old notary still ran was readmitted twice.

**Cause.** It asked its peers for a later notary only while the one in its settings was silent.

**Fix.** It asks them once before it opens any record. If no peer answers then, it can still be readmitted twice.

**Test.** `TestAWipedVoterOpensNoRecordAtItsReplacedNotary` in `internal/ops/operator`.

**Cost.** A voter that needs a new record starts up to 2 s later while a peer's host drops packets.
