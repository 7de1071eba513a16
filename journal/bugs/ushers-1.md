# ushers-1: one stale read costs a lone voter its balances

- **Found by** a model tester. It is a regression from the fix of [inventory-47](inventory-47.md), which stays: that bug broke P3, and this one only refuses.
- **Showed** with two voters paused under load. The third gave `balance --stale` until somebody ran `statement --stale`, `entry 0 --stale` or `tail` there.
  Then it exited 3, in 6 of 9 outages.
- **Cause.** `heldAt` in `internal/api/exposed.go` holds nothing back on a voter, so such a read raises the floor past what is confirmed.
- **Tried.** Holding a voter's reads at the larger of its confirmed size and its floor, with no wait for a later entry.
  The tester's script then passed with the statement and with the entry, in 8 outages each.
  But a lone voter that had given receipts refused `balance --stale --unproved` in 2 of 8 outages, against 0 of 8 before. That read is the last resort, so the change was dropped.
- **Fix.** A voter now holds reads back as a learner does, but never waits, and holds nothing back once its floor is past what is confirmed.
  Reads that ask how far the log goes still reach its end: a certificate, a consistency proof and an unproved tail.
- **Test.** `TestALoneVoterKeepsItsBalancesUntilItIsAskedForItsLogsEnd`, which fails without the fix. The tester's script passes with each of its three reads.
- **Cost.** A voter's read with no freshness may be one attestation older. A lone voter that has shown its log's end still refuses proved balances, or its index would go back.
