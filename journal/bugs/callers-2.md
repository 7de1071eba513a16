# callers-2: a tail whose connection was half closed made the node spin

- **Found by** a model tester of the clients and connectors.
- **How it showed.** It sent 38,000 heartbeats a second.
- **Cause.** The loop never looked at its context, and its waits returned at once.
- **Fix.** It ends with its context, and a heartbeat always waits its second, on a halted node too.
- **Test.** `TestATailEndsWhenItsCallerHasClosedItsHalf`.
- **Cost.** Such a tail ends at once.
