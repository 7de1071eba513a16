# ushers-1: one stale read costs a lone voter its balances (open)

- **Found by** a model tester. It is a regression from the fix of [inventory-47](inventory-47.md), which stays: that bug broke P3, and this one only refuses.
- **Showed** with two voters paused under load. The third gave `balance --stale` until somebody ran `statement --stale`, `entry 0 --stale` or `tail` there.
  Then it exited 3, in 6 of 9 outages.
- **Cause.** `heldAt` in `internal/api/exposed.go` holds nothing back on a voter, so such a read raises the floor past what is confirmed.
- **Tried.** Holding a voter's reads at the larger of its confirmed size and its floor, with no wait for a later entry.
  The tester's script then passed with the statement and with the entry, in 8 outages each.
  But a lone voter that had given receipts refused `balance --stale --unproved` in 2 of 8 outages, against 0 of 8 before. That read is the last resort, so the change was dropped.
- **Left to try.** Decide for each read. Those that name an old entry can stay behind, while certificates, audits and unproved reads must reach the log's end.
  The client sends `unproved` with every statement, so that would have to change too.
- **Test.** None in Go yet.
