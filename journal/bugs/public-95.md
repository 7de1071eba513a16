# public-95: crossed addresses of notaries stopped the log for good

**Found by** a model tester of the public interfaces.

**How it showed.** Two voters briefly reached each other's notary, and both gave up their keys. Only `tally resume` helped.

**Cause.** As in [public-96](public-96.md).

**Fix.** As there. A stranger is silence, and the voter goes on with its key once its own notary answers.

**Test.** `TestCrossedNotariesCostNoKey` in `internal/ops/operator`.

**Cost.** As there.
