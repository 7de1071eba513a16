# ci-7: a stream of commands escaped its Close, and kept a voter from stopping

**Found by** CI, which refused 755a68b5: in `TestEveryStorageCallFailsInTurn`, at start lastingly on all three, one voter never came back. A model traced it. The code is as old as 5b81bcea, so e0dc65d7 has the bug too.

**How it showed.** CI's report lacked that voter's log. A copy of the drill that fails a random call late in a start gave the same message once in about 1,300 rounds, with a dump of the goroutines.
The voter had failed just as it let its waiting callers in. It closed its port, and then waited for one client's stream until it gave up after 30 s. In the test's process its folder stayed locked, so no later start worked.
A real process would have exited then. One that was asked to stop would have waited until that client left.

That CI met this very race is inferred from the equal message and moment. It would also explain the earlier refusal in the same test, whose cause was [not found](../ci-that-fails-only-for-a-bug.md).

**Cause.** `link.Close` takes a connection off the transport's list under the lock, and closes its socket after that. In between, `Replace` could give the socket to the sweeper, which duplicates it.
The duplicate stayed open and on no list, so neither a stop nor a revocation closed it. `Serve` made the same mistake with a tunnel, which it could admit after it had listed the connections to close.

**Fix.** `Replace` refuses a connection once its `Close` has begun, and `Serve` lists the connections only when no more can come.

**Tests.** `TestAConnectionThatIsBeingClosedIsNotReplaced` and `TestATunnelThatArrivesAsServeEndsIsClosedToo` fail without the fix and pass with it.
With a sleep of 3 ms put into that gap, the copy of the drill failed on 3 of 3 clusters without the fix, and on none of 3 in about 100 rounds each with it. The project's drill is unchanged.

**Cost.** None.
