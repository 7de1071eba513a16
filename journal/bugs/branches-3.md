# branches-3: tails that died behind a forwarder locked their name out of new tails

- **Found by** a model tester of the fixes to the feed and the limits on callers.
- **How it showed.** A node held 581 dead tails, and refused 300 new ones. The fix of [clients-5](clients-5.md) had caused it.
- **Cause.** With no pings and no write deadline, nothing ended a stream whose forwarder went on acknowledging.
- **Fix.** Nodes ping again, and a missing answer alone ends nothing. Before a name is refused, the node closes its other HTTP/2 connections that have been silent for 45 s and have held up no write, and the call waits for their room.
- **Test.** `TestARefusedCallerLosesOnlyItsConnectionsThatAProxyHasForgotten`.
- **Cost.** A reader that has paused, and whose sockets are not yet full, looks the same, and is closed if its own name runs over its share. Until a name does, its dead tails stay and lessen the others' shares. HTTP/1.1 has no ping, as before.
