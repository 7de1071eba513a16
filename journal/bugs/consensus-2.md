# consensus-2: a voter that went back to a snapshot of its memory kept its key

Partly fixed: a peer that has heard the voter since the snapshot finds it out. Beside one that has not, no rule can.

**Found by** a model tester, who tested consensus.

**How it showed.** Beside a peer that had missed a slot, it gave that index to another command, with no word from anybody.

**Cause.** The mark goes back with the disk, and peers remembered nothing of each other's progress.

**Fix.** Under rules 3 each voter is a second mark for its peers (`internal/consensus/round.go`). It keeps a count for each, raises it only on that peer's echo, and sends only marked values. A count of syncs would not do, since a reverted voter makes those up again.
The counts travel with every message but batches, not once a connection, so that the rule is in the core and the simulator runs it. They live in the mark alone: a reboot makes a new key anyway.
A peer drops what is two or more behind, and a voter that is echoed more than it has erases its keys and starts again as lost.

What is left: a peer that has not heard two rounds since the snapshot, or was rebooted and resumed since, cannot tell it from a suspension, and nor can the voter. A running voter that is reverted can also act on messages that it had already received. The second case was not simulated.

**Test.** `TestAVoterThatGoesBackWithItsMarkIsFoundOutByAPeer` in `internal/testing/sim`, whose schedule forks the log without counts, and `TestAVoterThatGoesBackWithItsMemoryWaitsForBothPeers` in `internal/ops/operator`. Three in four of the simulator's ordinary runs now use counts, and fail on a false alarm.

**Cost.** Protocol: 33 more bytes on each message but batches, and a longer mark, both from the switch on. A message that others overtake by 100 to 200 ms or more may be dropped. Speed not measured.
