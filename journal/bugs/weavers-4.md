# weavers-4: a successor does not start if its lagging survivor has a thin learner among its peers

Open. There was no time to try a fix. Nothing is lost.

- **Found by** a model tester, on real processes: 6 of 6 runs on 48f2daec, and 1 of 1 on the earlier 47018478.
- **Showed** when the surviving voter lagged behind what the full nodes had pruned, and its `peers` named a thin learner that still had its next entry.
  The survivor stayed at its old size with `inheritance_missing`, and took no snapshot. `tally resume` exited 3, after waits of up to 60 s. Neither `--without` nor the file `carried` helped.
  Nothing went wrong without that peer, without retention, or without a successor.
- **Cause.** `servesThin` is false until a thin learner has a certificate of the successor, since its log may be whole. So its offer does not say that it is thin.
  `fetchFrom` then counts it as a holder, and `checkGone` asks for no snapshot. But the learner refuses blocks that lack attachments, and no such certificate comes before `tally resume`.
- **Remedy.** Take the thin learner out of the survivor's `peers`, and restart the survivor. That worked in 3 of 3 runs.
- **Test.** `TestASurvivorThatLagsTakesASnapshotThoughAThinPeerHasItsNextEntry` is expected to fail. It uses the feed alone, and first checks that the voter turns to a snapshot with no thin peer, and with no successor.
