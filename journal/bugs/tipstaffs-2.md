# tipstaffs-2: a voter whose notary is down passes no barrier, and a slow one fails a revocation

The fix of [sim-1](sim-1.md) had caused it. No release has it.

- **Found by** a model tester of that fix.
- **Showed** with one fault at seat a. With its notary down, `tally balance --node a` exited 3, and credential commands took 5 to 15 s. With syncs of 0.9 s, `credentials revoke` logged nothing.
- **Cause.** A voter's own entries now wait for its disk and notary. Its barriers had no other way into the log, and credential commands always asked the first seat first.
- **Fix.** Such a voter asks both peers to log its nonces, in a message that earlier releases pass over. Credential commands ask voters with slow syncs last.
- **Tests.** `TestAVoterWhoseNotaryIsDownPassesItsBarriersThroughItsPeers`, which was seen to fail without the fix, and `TestAVoterWhoseSyncsAreSlowIsAskedLast`. The tester's script passed once for each fault, with a revocation in 1.5 and 4.7 s.
- **Cost.** Such a barrier is logged twice. Beside two peers of the fifth release it still fails.
