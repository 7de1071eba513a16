# weavers-4: a successor does not start if its lagging survivor has a thin learner among its peers

- **Found by** a model tester, on real processes: 6 of 6 runs on 48f2daec, and 1 of 1 on the earlier 47018478.
- **Showed** when the surviving voter lagged behind what the full nodes had pruned, and its `peers` named a thin learner that still had its next entry.
  The survivor stayed at its old size with `inheritance_missing`, and took no snapshot. `tally resume` exited 3, after waits of up to 60 s. Neither `--without` nor the file `carried` helped.
  Nothing went wrong without that peer, without retention, or without a successor.
- **Cause.** `servesThin` is false until a thin learner has a certificate of the successor, since its log may be whole. So its offer does not say that it is thin.
  `fetchFrom` then counts it as a holder, and `checkGone` asks for no snapshot. But the learner refuses blocks that lack attachments, and no such certificate comes before `tally resume`.
- **Fix.** A source that has refused entries which it offered counts as no holder for the rest of that fetch. So the voter turns to a snapshot, and no offer has to change.
- **Test.** `TestASurvivorThatLagsTakesASnapshotThoughAThinPeerHasItsNextEntry` uses the feed alone, and was an expected failure before.
