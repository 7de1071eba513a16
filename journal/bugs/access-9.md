# access-9: one learner kept a wiped voter from its snapshot

**Found by** a model tester of the API, credentials and limits on callers.

**How it showed.** A learner asked the two staying voters for snapshots on six connections each, and stalled. The wiped voter got "busy with other transfers" for as long as that lasted.

**Cause.** Places for transfers went to whoever came first.

**Fix.** Voters have places of their own, and any other name gets one. Two faults beside it were found by reading. The protocol's deadline covered a whole part, and now times silence, as in [known-2](known-2.md). And a caller that asked for chunks and hung up left its debt in the voter's budget; a name now has one such request at a time, until it is paid off.

**Test.** `TestNoLearnerTakesAVotersPlaceOrTwoOfItsOwn` and `TestAPartMayTakeAsLongAsItKeepsComing` in `internal/replica/snapshot`; `TestWantsOfACallerThatHangsUpLeaveLittleDebt` in `internal/feed/mesh`.

**Cost.** A refusal takes a second, in which a name waits for its last place. A node may serve three more transfers at once, within the same rate. A learner whose transfer broke in silence waits up to 10 s for its place.
