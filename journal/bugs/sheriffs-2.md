# sheriffs-2: a power cut that harmed one disk stopped the log

Partly fixed: not in the cases at the end.

**Found by** a model tester of the notaries' fixes. The fifth release goes on here, by the rule that forked in [forks-2](forks-2.md).

**How it showed.** After a power cut one voter's log was damaged, or its folder empty. The other disks and all notaries were sound, and nothing was saved.

**Cause.** An unattended start needed all three disks vouched for.

**Fix.** Each request to a notary carries its voter's reach: the listed key, its last vote for entries, and the last slot that it took past the first step.
A voter that has lost that key joins the start if both peers are vouched for, one holds every slot up to that vote, and a log certifies the contested slot.
A status now gives the first gap in a disk's votes, and no longer their end.

Two other rules lost. The notary's certificate alone is unsound, since a peer can put together one that this voter has signed and never sees.
An earlier attempt demanded a certificate for the last vote, and still waited on real processes.

**Tests.** `TestAPowerCutThatCostsOneDiskNeedsNoOperator` and `TestALostDisksNotaryKnowsOfItsLastVote` in `internal/testing/sim`, and `TestAPowerCutThatCostsOneVoterItsDiskNeedsNoOperator` in `internal/ops/operator`.

**Cost.** 36 bytes in each request and record, within the same sector and sync.

**A second fix.** Two voters that are [assured](tylers-1.md) start the log whatever the third has lost. So nothing waits for an operator unless a second voter was rebooted and its notary restarted too.
The operators of the checker, the lab and the simulator now resume only then, and `TestNoAccidentLosesAReceipt`'s only if status names the cause that its accident can have. The simulator's no longer takes an old loss for an excuse.

**What still waits for `tally resume`.** A power cut of a second region, or of everything, in which one seat also loses data:

| case | looks like |
|---|---|
| Its notary has lost its data, or has gone back. | Its voter went back too, as did a second region, while the third was away. |
| Its disk is lost, and held a last vote for commands that neither peer had synced. That is usual for a busy leader. | A peer synced it and gave a receipt, and its region then went back by that one vote. |
| Its disk is lost, and it or its notary ran the fifth release, which keeps no reach (bailiffs-7). | forks-2. |

**Why no rule can end the first.** Stop all six hosts, and copy their folders. In one history, b's notary is reset and all start.
In the other, a and b start, replace c, which stays off, and save a payment, as two healthy voters must. Then b is replaced too. Region a is restored, the retired b comes back on its copy with its notary reset, and c is switched on.
That is [electors-3](electors-3.md), and it lies inside the fault model: one region is restored, and the other two sitting voters are current. The six folders are the same in both, no process has outlived the cut, and the network may hide every other node.
So a rule that goes on in the first forks in the second. The independent recorder demands that start with no operator, and so passes only with a copy that resumes there.

**What was tried for the second.** It can be told apart only if no receipt is given before the leader's notary knows that a peer holds the vote. A trial had the leader sign only after a peer's signature and one more sync.
In the simulator, at round trips of 12, 22 and 28 ms, the worst latencies went from 32, 30 and 40 ms to 47, 45 and 62. The real p99 is 40 ms or more already, so every cluster would break P8 all the time, to spare one command after a rare double fault. It was not kept.
To go on regardless would reopen forks-2 for a copy from the last moment. So this stays a known issue, with the expected failure `TestTheLogGoesOnAfterAPowerCutThatCostsABusyLeaderItsDisk`.
