# world-report84: behind a balancer, readers stayed with a cut-off learner

- **Found by** a model tester that replayed public reports about other systems.
- **Showed** behind HAProxy. `tail` and `follow` ended after a minute, and half of all new reads failed.
- **Cause.** A reader took one address for one node, and kept its connections.
- **Fix.** After a failure or a standstill it dials the address again, until another name answers (`client/balancer.go`). It is ported from [the work that was set aside](../surroundings.md), with none of its settings.
- **Test.** `TestReadersLeaveACutOffLearnerBehindOneAddress`, which fails without the fix.
- **Cost.** While reads fail, an address that hides nothing gets four more handshakes in 15 s, and a tail makes one for each try.

## It came back before version 6 was released

- **Showed** in the same script. After 75 s the tail had not moved, and `follow` had exited 3. 8b2565ed passed the one run that it had.
- **Cause.** `follow` had become a stream too. A stream's new connection took whichever node answered, so two that tried in step with the balancer's turns met the stale one each time.
  And a stream's standstill moved the single calls off their node, even if that was the current one, and shunned it.
- **Fix.** A standstill counts against the node that had the stream. If the next connection meets that node again, the address is dialled once more.
- **Test.** `TestStreamsLeaveACutOffLearnerThoughEachTryBeginsThere`, which fails without the fix.
- **Cost.** While a stream stands still, one more handshake for each try.
