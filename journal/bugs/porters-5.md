# porters-5: cancelled reads made other reads fail

- **Found by** a model tester of the clients and connectors.
- **How it showed.** In an outage, a service cancelled 300 barrier reads a second. A third of its other reads then failed with `ErrFull`.
- **Cause.** The node was not told, so each cancelled call kept one of the connection's 1,024 places for five seconds.
- **Fix.** The client pings under the call's tag, and the node cancels that call. Earlier releases answer it as any ping, and keep the call.
- **Test.** `TestACancelledCallGivesUpItsPlace` in `internal/net/framedrpc`.
- **Cost.** A frame each way for a cancelled read, and a context for each read that is not quick. Not measured.
