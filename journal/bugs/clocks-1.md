# clocks-1: with two voters halted, `tally state adopt` could not work

**Found by** a model tester of the fixes to state and time.

**How it showed.** Two voters of a machine that reads the date restarted, and stopped with `state_mismatch`. Adoption from the healthy third timed out, and the log stayed down.

**Cause.** An export waited for a new checkpoint, which takes the quorum that it was to bring back.

**Fix.** If none comes in three seconds, the node hashes and exports its state as it stands, unless it has yet to match a hash that it passed over. Such a node may be behind, so adoption refuses a state older than the adopter's own snapshot. A voter that halts also drops `state_outvoted`, which said that it was rebuilding.

**Test.** `TestAStateIsAdoptedWithNoQuorum`, `TestNoStateIsAdoptedFromBehindTheNodesOwnSnapshot` in `internal/replica`.

**Cost.** One more hash for such an export, not measured. No change of format or protocol.
