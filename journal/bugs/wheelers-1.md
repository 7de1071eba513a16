# wheelers-1: a voter that took a snapshot during its start voted with no old ids

**Found by** a model tester of the fix of [quorists-2](quorists-2.md), which did not cause it. It broke P7 in 3 of 3 runs, and could fork the log.

**How it showed.** Two pruned voters in turn ran with no state, and were restarted with a notary that answered 0.1 s late. No alarm stood. A client resent an old id while the third voter was paused, and got a second receipt at another index.
If all three voters were killed at that receipt, the log forked, in 4 of 6 runs with the last timing that was tried.

**Cause.** A voter checked once that its store had all recent ids, then took its view, waited for its notary, and only then read the ids. A replica with no state fetches a peer's snapshot by itself, and did so in that wait.
So the core had the old view and the new store's ids, which were none. Its journal carried it past the snapshot, and it never needed the feed, which would have fetched them.

**Fix.** `storedIDs`, through which every core and every replay of a journal gets its ids, fails if the store lacks any once it has read them. The voter then starts again, and borrows them first. The other readers of ids already looked.
A core that is running when the replica jumps keeps a whole window of its own, and was left alone at first: see [fullers-1](fullers-1.md).

**Tests.** `TestNoCoreStartsOnTheIDsOfALogThatHasMovedToASnapshot` fails without the fix and passes with it. The tester's script passes, twice as `both` and once as `fork`.

**Cost.** Such a start waits for the ids.
