# readers-1: a client stayed with the one voter whose path was slow

- **Found by** a model tester of the fixes to the client.
- **How it showed.** With 2 Mbit/s to its voter and 100 to the others, `tally bulk` booked 230 lines a second.
- **Cause.** The fix of [record-6](record-6.md) took one voter's `receiving` to mean that the client's own line was full, and judged nobody.
- **Fix.** `client/narrow.go` copies one request's worth of a long backlog to another voter, and benches the first if the copies are four times as fast.
- **Test.** `TestLeavesASlowPathButNotASlowLine`.
- **Cost.** A full line carries up to 272 KiB more each minute, and a very slow one 16 KiB ([fourth-1](fourth-1.md)). A backlog of under 1 MiB stays on the slow path.
