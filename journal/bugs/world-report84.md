# world-report84: behind a balancer, readers stayed with a cut-off learner

- **Found by** a model tester that replayed public reports about other systems.
- **Showed** behind HAProxy. `tail` and `follow` ended after a minute, and half of all new reads failed.
- **Cause.** A reader took one address for one node, and kept its connections.
- **Fix.** After a failure or a standstill it dials the address again, until another name answers (`client/balancer.go`). It is ported from [the work that was set aside](../surroundings.md), with none of its settings.
- **Test.** `TestReadersLeaveACutOffLearnerBehindOneAddress`, which fails without the fix.
- **Cost.** While reads fail, an address that hides nothing gets four more handshakes in 15 s, and a tail makes one for each try.
