# cousins-3: in a successor, `tally tail` refused the index that it had told the user to carry on with

**Found by** a model tester of the successor's newest fixes.

**How it showed.** An interrupted `tail --until` said "carry on with --from 49", and that exited 1.

**Cause.** The advice lacked `--read-in`.

**Fix.** In a successor it gives that flag with the whole id. If nothing was printed, it repeats the caller's own, so that an unchecked index is not passed off as the successor's. The manual says where to find the id.

**Test.** `TestAnInterruptedTailCarriesOnAsItSaysInASuccessor` in `internal/ops/successor`.

**Cost.** None.
