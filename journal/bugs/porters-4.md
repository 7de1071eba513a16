# porters-4: `tally follow` gave up after its own process was suspended

- **Found by** a model tester of the clients and connectors.
- **How it showed.** After a suspension during a read, it exited 3 and blamed four healthy nodes.
- **Cause.** The suspension used up the read's patience. It is [wires-7](wires-7.md) in another place.
- **Fix.** The patience of streams and statements is spent in twenty steps, and a suspension costs one.
- **Test.** `TestAReadIsNotGivenUpForTheTimeThatItsProcessWasSuspended` in `client`.
- **Cost.** None.
