# probes-1: a node answered no probe while it replayed its log

- **Found by** a model tester of the fixes to state and time, as a lead.
- **How it showed.** `/livez` did not answer during a long start, so a liveness probe could end that start again and again.
- **Cause.** The port was bound first, and served only once every part was open.
- **Fix.** The port is served from the start. Until the node is open it answers `/livez`, `/readyz` and gRPC's health `Check`. Every other caller waits, as it did in the listener's queue,
  and meets the node's limits and its bar on retired voters once it is let in. A replay whose state machine hangs fails liveness after 30 s.
- **Test.** `TestANodeThatReplaysIsAliveAndNotReady`, `TestHeldCallersMeetWhatWasSetBeforeTheRelease`, `TestAStartingNodeIsAliveAndServesNothing`.
- **Cost.** Being alive no longer shows that a start is over: two tests that waited so now wait for the status. A disk that hangs during a start leaves the node alive and not ready.
