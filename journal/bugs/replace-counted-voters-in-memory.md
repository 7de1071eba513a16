# `replace` let a dead voter's disk go for copies in memory

- **Found by** a model tester, on real processes, while it tested [an earlier fix](move-into-memory.md).
- **How it showed.** One voter had its data on a disk, and the others on tmpfs. The first was stopped and replaced. `tally replace` said that its disk was no longer needed, although `tally release --config` refused it.
- **Cause.** Voters in memory were ruled out only if the outgoing node said that its copy lay on a disk. One that does not answer says nothing.
- **Fix.** A voter that cannot be asked is taken to have had a disk, unless all three seated voters lie in memory.
- **Test.** `TestADeadVotersDiskIsKeptWhileTheOtherVotersLieInMemory`.
- **A wrong guess.** The first fix took every such voter to have had a disk. In a cluster that runs in memory, a second `tally replace` then gave another answer than the first, which `TestEveryVoterIsReplacedUnderLoad` forbids.
- **Left.** If the dead voter had the cluster's only disk, and its successor lies in memory too, `replace` still lets that disk go. The runbook's `tally release` refuses it. That is the known issue `last-disk`, and the case that first showed the bug.
