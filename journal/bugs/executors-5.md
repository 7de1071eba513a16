# executors-5: a set-aside entry was not served with its memo

**Found by** a model tester, on real processes.

**How it showed.** The archive had lost a pack. A thin learner could prove an entry of it, another node had its memo in `set-aside/`, and no node served it.

**Cause.** A node used only its own disk and the voters' roots of whole packs.

**Fix.** One rule, in `internal/storage/fragments`, takes the place of the special cases of [inventory-36](inventory-36.md) and [inventory-37](inventory-37.md). A node that misses an entry, an attachment or a hash in the archive asks its own disk, and then every node that it can call, for all that they know of the way from there to the root.
It believes a hash only if that and a sibling, each from any node, give a parent that it believes. So a liar can neither forge an entry nor hide another node's.

**Test.** `TestEveryNodeServesAnEntryThatTwoLearnersHoldBetweenThem` has the tester's case on real processes. It and `TestNodesPutTheirPartsOfALostPackTogether`, which has forgers too, were seen to fail with no other node asked.

**Cost.** One new message, which an earlier release refuses. A read of what nobody holds calls each node once in 2 s, or less often in a large cluster, and fails up to 5 s later if nodes hang.
