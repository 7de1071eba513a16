# network-13: a retired voter that still ran kept a wiped voter out of a pruned cluster

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** A wiped voter copied the old log from a retired one, and stood still at its last entry.

**Cause.** The retired voter had pruned nothing, so it was always chosen to stream from, and the path that leads to a snapshot was never taken.

**Fix.** When a voter has pruned the next entry and the chosen source has nothing new, the follower looks for a snapshot. Retired voters are not shunned, since one may hold the only end of its epoch.

**Test.** `TestARetiredVoterKeepsNoOtherFromItsSnapshot` in `internal/voter`.

**Cost.** None.
