# reports-15: one client's unfinished requests held about 800 MB of a voter

**Found by** a model tester of failures that operators of similar systems have met.

**How it showed.** 400 connections each sent 3 MB of a body of 3.9 MB, to a voter with no `memory` on a large host.

**Cause.** One name could take over half of a budget of 2 GiB.

**Fix.** Requests that have not come whole also count against a smaller budget, of which a name gets 448 MiB: about 150 MB of bodies.

**Test.** `TestANamesUnfinishedRequestsAreBoundedOnALargeNode` in `internal/api/gate`.

**Cost.** On a large node, one name's uploads beyond that are refused sooner.
