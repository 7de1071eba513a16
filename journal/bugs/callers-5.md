# callers-5: a closed client went on reading, and leaked its connections

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Reads failed at the node that `Close` had closed, and opened a connection to the next.
- **Cause.** `Close` knew only the nodes used so far.
- **Fix.** Reads end with `ErrClosed`, and a node that is made later is closed at once.
- **Test.** `TestAClosedReaderReadsNoMore`.
- **Cost.** None.
