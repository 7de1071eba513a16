# record-8: a true pruned backup was bad under a successor's genesis

**Found by** a model tester of clients' recorded requests against the promises.

**How it showed.** The audit exited with 6 and "retired membership epoch".

**Cause.** The start of a pruned log was proved only by a certificate of the newest membership.

**Fix.** A copy that ends within the inherited log is proved by the membership of its own time. Audits and backups now share that code, `Store.ProveStart`.

**Test.** `TestASuccessorsGenesisAcceptsJustTheCopiesThatItInherits` in `internal/ops/audit`.

**Cost.** None.
