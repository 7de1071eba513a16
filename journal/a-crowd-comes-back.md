# A crowd and a voter that returns; a step in the load

## Problem
A crowd survived its leader's death, and collapsed when that voter came back. With 5,000 clients at 100,000 commands/s, up to 2,401 were then on detours, and the median was still 0.4 to 1 s three seconds before the end.

- **Detours fed themselves.** A client's distance to its own voter grew with each slow pong, so a queue soon passed for 5 ms of distance. The returned voter was benched, and so counted as out.
  Clients of the healthy regions then took detours, which added 40% to all messages and kept the pongs slow.
- **Everything came at once:** the catch-up, the handshakes, and three trials from each of that region's clients.

## Changes
1. A detour needs the quickest pong of many minutes to be 5 ms or more. A client whose receipts take over twice its quickest, plus 60 ms, takes none for 10 s. A voter that falters is excepted, since its receipts are late for another reason.
   In one run of an earlier build this alone cut the clients on detours to 2, and the run's p99 from 1,800 ms to 304.
2. A voter that was unfit for a second, while the log grew by 4,096 entries, gives credit to 256 streams at once, and to the rest within 3 s (`internal/api/welcome.go`).
   After an outage of the whole cluster the log has not grown, and nobody waits. Nor does a stream that sends commands, since it may have no other voter.
   A tenth of the streams every half second was considered. That would keep even three clients away for seconds.

`crowd-failover.json`, cut to 25 s, on a 32-core VM, one run each. The leader is killed at 8 s, and starts again at 13 s. No command was refused in either.

| | the run's p99, ms | each second's p99 from 14 s on | the lab's network was late by, at p99 | withheld |
|---|---|---|---|---|
| before | 1,700 | 683, 1,650, 2,400, 2,100, 1,650, 1,030, 71, 51 | 1,539 | 2.4% |
| both changes | **144** | 135, 101, 75, 185, 103, 46, 51, 39 | 128 | 0.9% |

The second change was not timed by itself, so its share of that is not known.

## Not taken
**Far clients on timers,** [as before](a-fair-lab.md#far-clients-on-timers-not-taken). The lab's carrier took 22% of the lab's time in a smaller run, and is still 128 ms late at p99. But the crowd recovers on real packets, so the figure can stay on them.

**A warm heap.** An earlier build's first second at 60,000/s had a p99 of about 290 ms, and 65 with a heap that was written to at the start. That trial had a hard limit on memory, and collapsed at 350,000/s.
[This patch](a-crowd-comes-back.warm-heap.patch) has no limit. A quiet voter keeps up to 1 GiB of headroom, and fills it with garbage whenever an eighth has gone cold, since the runtime gives idle pages back after two minutes.

| p99 of the second in which the load steps up, ms | cold | warm |
|---|---|---|
| 0 to 70,000/s on the 32-core VM, where later seconds have 38 to 49 | 38 | 39 |
| 500 to 100,000/s on twelve shared cores, in turn | 87, 330, 80, 104 | 99, 84, 116, 90 |
| a voter's peak memory there | 0.85 GB | 1.3 GB |

So today's cold heap costs nothing that we could measure, but for one run in four that we cannot explain, and the patch costs 0.4 GB. The log's own new pages are as many as the heap's, and it does not warm those.
Try it again on a host that provides a VM's memory only at first use.
