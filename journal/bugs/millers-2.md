# millers-2: a retired voter's file let `found` drop votes without `--give-up`

**Found by** a model tester, on 755a68b5, in 2 of 2 runs.

**How it showed.** The surviving voter had lost its last votes, so `found` demanded `--give-up`. With the fence file of a voter that had been replaced earlier, it exited 0 and dropped a payment that the survivor had signed. No surviving disk had that payment, so what was lost is the refusal.

**Cause.** `oweLostVotes` took any file with a key for a voter that had all its votes, whether or not it had a seat.

**Fix.** Only a voter of the last membership counts. The tester also saw, once, a candidate that never sat cause a needless demand. That stays, since `found` cannot tell it from a voter whose seat was in the entries that are lost.

**Tests.** `TestARetiredVotersFileDoesNotStandInForLostVotes` fails without the fix and passes with it. The tester's script passes.

**Cost.** None.
