# operator-2: after a restart no node could prove its newest CAs

- **Found by** a model tester of the operator's tools.
- **How it showed.** After a rotation and a power cut, `tally resume` reached no node, and two healthy voters could not link.
- **Cause.** That of [design-1](design-1.md): a replay passed over the newest agreed checkpoint.
- **Fix.** That of design-1: a node proves the newest agreed state of its log with no quorum. A change of CAs from after the last agreed hash, in the last second or two, still cannot be proved until the log runs.
- **Test.** `TestARestartWithNoQuorumProvesTheNewestStateOfItsLog` in `internal/replica`.
- **Cost.** As for design-1.
