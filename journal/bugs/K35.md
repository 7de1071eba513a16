# K35: some fault tests had become milder

Partly fixed: four of the six are stricter again, but none is wholly as it was.

**Found by** models that reviewed [the changed fault tests](../changed-fault-tests.md).

**How it showed.** By reading. No fault of the product is known to hide behind any of them.

**Cause.** Tests were eased for CI's time, after failures on a starved machine, or when the design changed.

**Fix.**

| what was lost | now |
|---|---|
| CI's files are in memory | `storage` and `oldcluster` run a second time, on the disk. The other packages do not. |
| The judge sets aside answers that a successor dropped | Under rules 3 a thin learner's answers are judged too, since the checker gives up only attachments. A lost voter's may rightly be dropped. |
| The checker's rig shares the lab's code | A test pins the four packages that it may import. It still shares them. |
| Churn of 1,000 learners, for 10,000 | CI also runs 3,000, under the same limits. A run of 10,000 takes twenty minutes, and was not repeated. |
| A voter's limit of 3 MB/s, for 1.8 | Unchanged. It sends 2.73, so the old limit takes a change to the feed's cost. |
| Fewer clusters at once | Unchanged. With more, tests failed on each other's syncs. |

**Test.** `.ci/run`, `TestTheRigSharesOnlyTheLabsProcessesNetworkAndDisk`, and `TestASuccessorMayNotGiveUpAnAttachmentThatAFullSurvivorHad`.

**Cost.** The run on the disk takes about eight minutes on four busy cores, and the churn five on one.
