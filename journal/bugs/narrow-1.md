# narrow-1: a client with a short backlog stays with a voter whose path is slow

Open: commands are late, and none is lost or answered wrongly.

- **Found by** a model developer, as what was left of [readers-1](readers-1.md) and [fourth-1](fourth-1.md).
- **How it shows.** With under 1 MiB waiting, or while another voter needs over 250 ms for a sample, the client does not leave a voter that says that requests are arriving slowly.
- **Cause.** Only copies to another voter tell a slow path from a full line, and a short backlog is not worth them.
- **Why it stays.** No fix was tried. Copies down a full line made `tally bulk` fail twice ([record-6](record-6.md), [fourth-1](fourth-1.md)), and the shorter the backlog, the larger their share. Being late is the lesser fault.
- **Test.** `TestLeavesASlowPathWithAShortBacklog`, which is expected to fail.
