# readers-4: `tally follow` gave up at a cut-off learner, and asked no other node

- **Found by** a model tester of the fixes to the client.
- **How it showed.** After a backlog that took over a minute to print, it exited 3 beside three healthy voters.
- **Cause.** The consumer's time counted as a standstill, which was judged before any move to another node.
- **Fix.** A standstill ends the stream only once every node has had its turn.
- **Test.** `TestATailGivesEachNodeATurnHoweverLongItWasSuspended`, since all streams now share that loop.
- **Cost.** With many nodes listed, a true standstill takes longer than a minute to report.
