# sheriffs-2: a power cut that harms one disk stops the log (open)

**Found by** a model tester of the notaries' fixes. The fifth release goes on here, by the rule that forked in [forks-2](forks-2.md).

**How it showed.** After a power cut one voter's log was damaged, or its folder empty. The other disks and all notaries were sound, and nothing was saved.

**Cause.** An unattended start needs all three disks vouched for.

**Tried.**

1. Let the lost voter's notary testify by its certificate. By reasoning that is unsound: a peer can put together a certificate that this voter has signed and never sees. If that peer's region goes back by one slot while the third was away, a receipt is lost.
2. Have each request to the notary carry the listed key's generation, and the first slot beyond all its votes. A voter that has lost that key counts as vouched for once its log certifies every earlier slot, and both peers are vouched for.
   In the simulator the log then started beside a wiped or a damaged disk. It waited when the notary or a second disk was lost too, and the test of forks-2 passed.
   On real processes both forms of the case still waited, and the cause was not found. The last vote may have been for a slot that no disk had certified. The test of the gap in 1 never ended, and no random seeds were run. So it was not kept.

The second is the fix left to try. Under load it would also need the chain that the voter signed last, since a peer's vote for that slot may be for another value. Nothing shows that this wait is needed.

**Cost.** Such a power cut takes `tally resume`, and the operators of the checker, the lab, the simulator and `TestNoAccidentLosesAReceipt` give it. The checker's and the lab's do so only for a seat whose data their own fault has destroyed, until it votes again.
