# network-12: a route that dropped large packets crippled a link

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** With five of eight flows routed through a smaller MTU, a link carried 4 MB/s of 14. With an MTU of 1,100, each new link looked ready and swallowed 300 ms of messages, with no alarm.

**Cause.** A flow worked again, and a link was ready, once a probe of 25 bytes was acknowledged.

**Fix.** A link is ready only once a probe of at least 1,200 bytes has crossed it. A flow that loses a size before two rests in a row, and never carries it between them, needs a probe of that size. Padding every resting flow's probe was tried first: on a full link those probes are lost to the queue, and the link's share beside TCP fell to 18%.

**Test.** `TestFlowsWhoseRoutesDropFullPacketsStayRested` and `TestALinkIsNotReadyUntilAFullPacketHasCrossedIt` in `internal/net/link/engine`. The tester's patch no longer applies; its test file alone was run, unchanged, and passes.

**Cost.** A new link is ready one round trip later.
