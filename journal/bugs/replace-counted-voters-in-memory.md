# `replace` let a dead voter's disk go for copies in memory

- **Found by** a model tester, on real processes, while it tested [an earlier fix](move-into-memory.md).
- **How it showed.** One voter had its data on a disk, and the others on tmpfs. The first was stopped and replaced. `tally replace` said that its disk was no longer needed, although `tally release --config` refused it.
- **Cause.** Voters in memory were ruled out only if the outgoing node said that its copy lay on a disk. One that does not answer says nothing.
- **Fix.** A voter that cannot be asked is taken to have had a disk.
- **Test.** `TestADeadVotersDiskIsKeptWhileTheOtherVotersLieInMemory`.
- **Cost.** In a cluster that lies wholly in memory, replacing a dead voter ends with `keep_disk`, and still exits 0.
