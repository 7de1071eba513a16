# herd-7: a learner that was cut off kept about 28 dials waiting

- **Found by** `herd-one-machine.json`, in which the lab's proxy ran out of its 20,000 descriptors.
- **How it showed.** During the hold, 400 learners dialled 5,600 times a second and had 12,000 dials waiting. At the release each voter had about 900 connections.
- **Cause.** Three ways of dialling again multiplied. A witness's report to a voter dials afresh each second. The HTTP client started another such dial after 1, 3 and 7 s, in case a balancer had chosen a node that hangs. And net/http lets a dial outlive its request, so the next report's overlapped it.
- **Fix.** An eager dial is staggered only once it is connected, and it ends with its request. The next report begins a second after the last one began, so a fresh attempt still leaves each second.
- **Test.** `TestAnEagerRequestToASilentHostHasTwoAttemptsAtATimeAndLeavesNone` in `internal/net/transport` fails without the fix.
- **Cost.** None. No report comes later than before.
