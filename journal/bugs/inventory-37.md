# inventory-37: a node did not serve its part of a lost pack

**Closed:** a node now [copies the hashes that lead on from its old log](../hashes-apart-from-packs.md). What follows is how it stood before.

**Found by** a model tester, by reading.

**How it showed.** Entries lay whole in `set-aside/`, and reads of them failed once the archive had lost their pack.

**Cause.** Only the pack's head could prove them.

**Fix.** At first only a log that reached the pack's end was served, since it yields the pack's root. Now the nodes put their parts together: see [executors-5](executors-5.md).

**Still open.** The log ends inside the pack, and no node that can be called has the entries or hashes that follow. Nothing then leads from it to today's tree. Its own certificate would prove the entries, but not their results: see [inventory-36](inventory-36.md).

To serve them so was tried, and taken out with that bug's third fix.

A later look, on paper only, found no other small fix. The pack's root would not do: the proof needs the hashes inside the pack, after the log's end.
Nodes would have to keep those for every pruned entry, or a node that skips would have to fetch and keep the path from its old log's end, in both trees, while others still have it. Neither was built.

**Test.** `TestALogThatStartsInsideAGivenUpPackPrunesOnAndServesItsPart`. `TestALogThatWasSetAsideWithWrongResultsIsNotServed` guards the proof.

**Cost.** Each such read opens the folder again.
