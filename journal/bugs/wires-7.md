# wires-7: a tail whose own process had been suspended gave up

- **Found by** a model tester of the clients and connectors.
- **How it showed.** After SIGSTOP for 65 s, `tally tail` exited 3 beside four healthy nodes.
- **Cause.** The pause counted as a standstill, which was judged before any other node was asked. It is [readers-4](readers-4.md) in another place.
- **Fix.** A standstill ends a tail only once every node has had a turn.
- **Test.** `TestATailGivesEachNodeATurnHoweverLongItWasSuspended`.
- **Cost.** With many nodes listed, a true standstill takes longer than a minute to report.
