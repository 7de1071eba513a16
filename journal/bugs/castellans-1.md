# castellans-1: a stalled voter in the first seat fails `delegate` and `invite --dir`

It is what was left of [tipstaffs-2](tipstaffs-2.md).

- **Found by** a model tester.
- **Showed** when a's notary was down and a restarted. Two voters saved, but both commands exited 3, and others took up to 15 s.
- **Cause.** Such a voter passes no barrier. Its syncs are not slow, so `slowLast` left it first, and each call spent 5 s on it.
- **Fix.** A voter that says that it does not vote is asked last.
- **Test.** `TestAVoterThatDoesNotVoteIsAskedAfterASlowOne`, seen to fail without the fix. The tester's script passed once.
- **Cost.** None. `delegate` asks every voter, so it still waits 5 s for that one.
