# access-7: one caller could exhaust a node's memory while its budget showed little

**Found by** a model tester of the API, credentials and limits on callers.

**How it showed.** Voters with `--memory 512MiB` grew to between 600 and 1,124 MiB, by (a) small HTTP/2 answers that were never taken, (b) unfinished feed frames, (c) requests that announced too much, (d) unfinished handshakes, or (e) unread exports.

**Cause.** Each got memory before its charge, or kept it afterwards. net/http sends the end of an answer after the handler has returned.

**Fix.**

- a, c: a call is charged first, and until its stream has closed, and the end of its answer has a deadline. Refusals that nothing pays for are counted by name, and reset beyond a bound. The Go client's framing keeps a call's charge until its small answer has room.
- b: see [network-5](network-5.md).
- d: a handshake may bring 32 KiB.
- e: a learner gets one export at a time, and may stall for 20 s. Even one held checkpoint took a voter to 681 MiB, so the state is now sent from a file. With too little free disk it is still sent from memory.

**Test.** `untaken_test.go` in `internal/api/gate`, `TestAStrangerMaySendLittleMoreThanACredential` in `internal/net/transport`, `TestSmallAnswersArePaidForUntilTheyAreTaken` in `internal/net/framedrpc`, and `export_test.go` in `internal/replica`.

**Cost.** Each HTTP/2 call takes a timer and two short goroutines more; not measured. An export begins once its state is written, at 64 MiB/s or in 10 s.
