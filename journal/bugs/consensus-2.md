# consensus-2: a voter that went back to a snapshot of its memory kept its key

Partly fixed: it is found out wherever a peer, a learner or the archive in reach knows of its later life. Where none does, no rule can. Messages that were under way at the snapshot can still fork it.

**Found by** a model tester, who tested consensus.

**How it showed.** Beside a peer that had missed a slot, it gave that index to another command, with no word from anybody.

**Cause.** The mark goes back with the disk, and peers remembered nothing of each other's progress.

**Fix.** Under rules 3 each voter is a second mark for its peers (`internal/consensus/round.go`). It keeps a count for each, raises it only on that peer's echo, and sends only marked values. A count of syncs would not do, since a reverted voter makes those up again.
The counts travel with every message but batches, not once a connection, so that the rule is in the core and the simulator runs it. They live in the mark alone: a reboot makes a new key anyway.
A peer drops what is two or more behind, and a voter that is echoed more than it has erases its keys and starts again as lost.

A second pass closed four cases in which the evidence was in reach:

- A proven voter passed over its own signature on a slot that it had never signed. It now records a loss. It compares chains, since a reverted leader signs the same slots again.
  For that, an unproven process signs only under a permit; a stray copy of a disk would otherwise frame the true voter.
- A peer that had heard only the third voter knew nothing. Each message now also carries what the third has heard.
- A learner's or the archive's certificate reached only `tally resume`. The core now gets it, and passes it to its signers.
- The pair voted before any of that could arrive. A voter that has been away now waits 2 s beside a single peer (`internal/consensus/muster.go`).
  What that peer sends meanwhile is dropped if any doubt arises, or a reverted leader's proposal would be taken after that leader had been found out.

**What is left, and why.**

- *No peer, learner or archive in reach has had word of the voter since the snapshot.* Take a second run in which the voter is suspended at the instant of the snapshot, and the partner dies then.
  Every node in reach has the same state and gets the same messages in both runs. Two healthy voters must go on in the second, so they do in the first. A clock that has lost time shows only the suspension, which both runs have.
  A witness that speaks later than any fixed wait is one that is out of reach. A rebooted peer has forgotten its counts, but needs a permit, and so a roll call.
- *Messages under way at the snapshot.* A voter that holds a peer's signature can complete a certificate with no further message, so nothing reaches it first. That forks only if the slot was decided otherwise in its first life,
  which takes a failed leader at that very instant.
  The expected failure `TestAMessageThatWasUnderWayAtASnapshotForksNothing` shows it in the simulator, with both peers in reach on the voter's return.

  *Tried, and not kept:* a voter counts its own signature only once a peer has echoed it. The reverted voter then commits nothing, but the test still fails: it has sent its signature,
  and two signatures are a certificate for any peer that has not heard of the first life. In simulated time, on round trips of 12, 22 and 28 ms, the three regions' latencies went from 12, 12 and 22 ms to 12, 24 and 31,
  and with the leader's region lost from 28 and 28 to 56 and 28. That is over the 50 ms.

  *Why nothing cheaper exists.* The snapshot holds an unread proposal, and a voter that was never reverted has that very state. If it may sign with no further message, it signs in one life and not in the other.
  So before each signature it must ask, after reading the proposal, a peer that would know of another life. That is a whole round trip before every vote, more than the attempt above cost, and it helps only if the peer that answers first is the one that knows.
  To be sure it must hear both, and then two voters could not go on alone. So the first case would stay, and every command would pay for half of a fault that a fresh boot avoids.

**Test.** `TestAVoterThatGoesBackWithItsMarkIsFoundOutByAPeer` in `internal/testing/sim`, whose schedule forks the log without counts, and `TestAVoterThatGoesBackWithItsMemoryWaitsForBothPeers` in `internal/ops/operator`. The second pass added `TestAVoterThatGoesBackBesideAPeerThatWasAwayIsFoundOutByALearner`, `TestAVoterThatGoesBackIsFoundOutByAPeerThatHeardOnlyTheThird` and `TestWhatARunningLeaderSaysBeforeItIsFoundOutCountsForNothing` there,
each with a planted bug, and `TestALearnerFindsOutAVoterThatGoesBackBesideAPeerThatWasAway` on processes. The archive as the only witness has no test. Three in four of the simulator's ordinary runs now use counts, and fail on a false alarm.

**Cost.** Protocol: 65 more bytes on each message but batches, and a longer mark, both from the switch on. A message that others overtake by 100 to 200 ms or more may be dropped. Speed not measured.
Availability: with one voter away, the log goes on 2 s later after a restart of another, or after they have been apart for 2 s. If a permit names a copy of a disk while the true one runs elsewhere, the true one may record a loss.
