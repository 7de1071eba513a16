# curators-1: an entry of another history was served from the archive

- **Found by** a model tester of the third fix of [inventory-36](inventory-36.md), which brought it. No release had it.
- **How it showed.** After a fork within one epoch, a read of a pruned entry gave the other history's transfer as "ok (confirmed by two voters)". It did so even while the one voter that had the true roots was merely down.
- **Cause.** A seal's certificate shows that two voters signed those entries, and not that they lie in this node's log. Two voters that read one archive are one witness.
- **Fix.** That change was taken out, so a node serves only what it can prove into its own tree.
- **Test.** `TestASealedPackOfAnotherHistoryIsNotServedBesideLostOnes` forks real voters and demands a refusal. On the commit before the revert it was seen to fail, with the other history's entry served. The tester's script shows a refusal again.
- **Cost.** inventory-36 and [37](inventory-37.md) stay open.
