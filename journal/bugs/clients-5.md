# clients-5: a node cut off a slow or pausing tail over HTTP/2

- **Found by** a model tester of the clients.
- **How it showed.** curl was reset after about 45 s.
- **Cause.** The node's ping waited behind megabytes in the sockets, and a connection that took nothing for a minute was closed.
- **Fix.** An unanswered HTTP/2 ping no longer ends a connection, and a connection that has carried a tail may pause, as over HTTP/1.1.
- **Test.** `TestAnHTTP2CallerThatSendsNothingKeepsItsAnswer`, `TestOnlyACallerThatMayPauseOutlastsTheBatchTimeout`.
- **Cost.** A caller that has vanished keeps its streams until TCP, or its proxy, gives up: minutes in place of 45 s. They give way once its name needs the room: see [branches-3](branches-3.md).
