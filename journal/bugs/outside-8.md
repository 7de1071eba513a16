# outside-8: `restore` replaced a good log with a voided one

**Found by** a model tester of the product from outside, as its users meet it.

**How it showed.** The restore exited with 0, and the node could not start.

**Cause.** That of [storage-5](storage-5.md).

**Fix.** The same. The check comes before anything is deleted.

**Test.** `TestASuccessorsGenesisAcceptsJustTheCopiesThatItInherits` in `internal/ops/audit`.

**Cost.** None.
