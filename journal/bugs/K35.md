# K35: some fault tests had become milder

Partly fixed: the judge is as strict as the promises, and three more of the six are stricter than they had become.

**Found by** models that reviewed [the changed fault tests](../changed-fault-tests.md).

**How it showed.** By reading. No fault of the product is known to hide behind any of them.

**Cause.** Tests were eased for CI's time, after failures on a starved machine, or when the design changed.

**Fix.**

| what was lost | now |
|---|---|
| CI's files are in memory | `storage` and `oldcluster` run a second time, on the disk. The other packages do not. |
| The judge sets aside answers that a successor dropped | Only a lost voter's, and none that the surviving voter signed. The checker gives no entry up. An attachment may be lost only on the operator's flag, and only if no full survivor had it. |
| The checker's rig shares the lab's code | A test pins the four packages that it may import. It still shares them. |
| Churn of 1,000 learners, for 10,000 | CI also runs 3,000, under the same limits. A run of 10,000 takes twenty minutes, and was not repeated. |
| A voter's limit of 3 MB/s, for 1.8 | Unchanged. It sends 2.73, so the old limit takes a change to the feed's cost. An expected failure holds it to 1.8. |
| Fewer clusters at once | Unchanged. With more, tests failed on each other's syncs. |

**Test.** `.ci/run`, `TestTheRigSharesOnlyTheLabsProcessesNetworkAndDisk`, and `TestASuccessorMayGiveUpOnlyAnAttachmentThatNoFullSurvivorHadAndOnlyIfAllowed`.
`TestChurnOfTenThousandKeepsAVoterWithinItsFirstLimit` in `internal/feed/route` is expected to fail.

**Cost.** The run on the disk takes about eight minutes on four busy cores, and the churn five on one.
