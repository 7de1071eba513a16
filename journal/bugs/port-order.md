# port-order: commands overtook one whose search had expired

- **Found by** a model's review of 43d5c995. It bypassed the fix of [inventory-23](inventory-23.md), and was never released.
- **How it showed.** After a stall of over 5 s, a client with `InOrder` had its first command at index 298 and its second at 268.
- **Cause.** A cut skipped a batch whose search had expired, and took the lane's next. The series was ended only when the skip was reported. The simulator made no searches, so it never ran the rule.
- **Fix.** A skip stops the lane: the ordering state notes it, the log takes no more of that lane, and its voter asks for a new one.
  A lost batch also ends its series as the core reports it. The report to the clients waits behind the commits, and a new lane could have come first.
- **Not chosen.** To skip only the batches that were sealed behind the skipped one, each batch would have to say how much of its lane its voter knew to be placed. That changes the batch's format, to spare one change of term after a stall of seconds.
- **Tests.** `TestNoCommandOvertakesOneWhoseSearchExpiresInAStall` on real processes, and `TestALostBatchEndsItsSeriesBeforeItIsReported`.
  One seed in five of the simulator now has searches and claims, and a marker in each batch. Seed 1 failed before the fix. Three planted bugs, under `--rule searches`, keep those checks honest.
- **Cost.** One change of term for each expired search, and the other commands of that lane are sent again.
