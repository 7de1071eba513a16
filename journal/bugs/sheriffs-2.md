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

**What still waits for `tally resume`.** Each looks, to all six processes, exactly like a history that has lost a receipt.

| case | looks like |
|---|---|
| The lost disk held a last vote for commands that neither peer had synced. That is usual for a busy leader. | A peer synced it and gave a receipt, and its region then went back by that one vote. |
| The lost voter or its notary ran the fifth release, which keeps no reach (bailiffs-7). | forks-2. |
| A notary has lost its data. | Its voter went back too, as did a second region, while the third voter was away. |

A second model tester tried to refute this. It found nothing that tells the first pair or the last apart, and showed that a vote for no command [need not wait](bailiffs-5.md).
It also pointed out that those other histories lie outside the fault model. So these are no limits: the log waits because one history counts for more than an unattended start. They stay known issues.
To tell the first pair apart, a receipt would have to wait until another region's notary had its certificate, which is one more trip between regions.
