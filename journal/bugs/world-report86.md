# world-report86: an orderly stop broke the calls in hand

- **Found by** a model tester that replayed public reports about other systems.
- **Showed** as about 15 broken calls of 700, over six restarts behind HAProxy.
- **Cause.** A node closed its connections at once, and refused calls until it had heard its peers again.
- **Fix.** It stops accepting, ends its streams, and answers what it has (`Transport.Drain`). Just after a start, users' single calls wait until it is ready. It is ported from [the work that was set aside](../surroundings.md), with none of its settings.
- **Test.** `TestAnOrderlyStopAnswersItsCallsAndEndsItsStreams` and `TestAVoterThatHasJustStartedKeepsACallUntilItCanOrderIt`, which fail without the fix.
- **Cost.** A stop takes up to 3 s longer, and so may a refusal just after a start. A handshake over a round trip of more than 5 ms can still break.
