# forks-4: a successor's first start could be made twice

**Found by** a model tester of forks and notaries.

**How it showed.** A successor's voters went back to their folders from before its first start, and a false word forked the log, although the notaries had all their records.

**Cause.** A successor's first keys are bound to no record, so no notary was asked about them.

**Fix.** The certificate that each notary keeps ([forks-1](forks-1.md)) vetoes the second start. The first keys stay unbound, and sign only once a record has taken the sync. That holds under rules 4 too, once its voters and notaries are upgraded.

**Test.** `TestASuccessorWithNotariesStartsOnceAndOnlyOnAWord` in `internal/ops/successor`.

**Cost.** None beyond that of forks-1.
