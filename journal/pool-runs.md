# Runs on a pool of VMs

`kestrel.json` has run with 400 learners and with 1,000 machines in all, and every check held. At 400 the latency target is met, and at 1,000 it is not.
Staleness and the last learner's recovery miss at both. The reports are in [pool/](pool), and the newest runs come first here.

## Full size
AMD EPYC VMs: three voters and a spare of 8 cores, three clients' machines of 4, and learners of 2. The pool's network made the delays. One cluster grew from 50 machines
to 1,000, so all four runs had the same voters. Reads were 100 a second for each learner, and at most 40,000 in all. Times are in ms unless stated.

| report | commit | learners | p99 | after each release | staleness p99 | last learner current, s | CPU s: a, c, spare | GB sent: a, c, spare |
|---|---|---|---|---|---|---|---|---|
| kestrel-50-machines | 9c3ce39 | 43 | 33.8 | 25.8, 36.5 | 145 | 2.6, 2.1 | 116, 107, 99 | 9.2, 8.2, 8.6 |
| kestrel-400-learners-first | 9c3ce39 | 400 | 36.6 | 28.1, 38.2 | 206 | 23.2, 12.1 | 144, 105, 117 | 9.0, 8.1, 8.4 |
| kestrel-400-learners | e59e02a | 400 | 44.7 | 28.7, 50.5 | 249 | 6.2, 7.5 | 142, 107, 100 | 8.9, 8.7, 8.1 |
| kestrel-1000-machines | 64e353e | 993 | 101 | 160, 112 | 409 | 8.3, 8.9 | 205, 113, 103 | 9.5, 9.4, 8.3 |

- **At 1,000 the latency was high from the first second, before any herd or fault.** p50 was 28 against 16 to 19, and the lead moved 21 times. Voter a's machine
  was 4.5 cores busy against 3.0 to 3.4, in user and in system time alike, while c's and the spare's did not change. No CPU time was withheld from it.
  We suspect that new learners shared its host or its host's link, since the cluster then moved 40 GB/s. We did not show that, and a cost that
  grows with the learners and falls on the leader alone is not ruled out. The run was too costly to repeat.
- **The graph held still.** 400 learners were at most seven hops deep and moved about 20 times in a run. 993 were at most eight deep and moved about 135 times.
- **Most learners recover in time.** Half were current within 2.4 s of each release. In the second run with 400, one and two took over 5 s, and with 993, 53 and 6.
  [The slow ones](bridging-a-stall.md#a-link-that-is-only-just-wide-enough) that we looked at seemed to have narrow links, or had busy hosts.
- **The restore still waits for the backup.** It came 0 to 2.4 s late, and 9.7 s with 1,000 machines, by when that herd had caught up.
- **Growing costs more than running.** Going from 407 machines to 1,000 took ten minutes and 390 core-hours, where we had reckoned on 260. The run itself took 175.
  So 400 learners were not run again on the last commit, which differs by one constant. Three machines were stopped while lingering, after they had written their records.

## Fifty machines, and why the voters' machines matter
The pool's own round trip between two VMs is 0.5 to 2.9 ms. On the longer ones its tunnels carry under 50 MB/s, and slow to a trickle for 200 ms every 10 to 20 s.
On two sets of machines as they came, with a voter about 2 ms from the others, `kestrel.json` had a p99 of 68 (kestrel-50-machines-far-voters). Seventeen herd runs
there had 35 to 210, with a median of 54: code from before and after this work varied alike, and 8 learners did no better than 43. Every check held in each.
We then replaced two voters' machines and a clients' machine once, which left the voters within 1.3 ms of each other by a plain UDP echo. **All other figures here are from those.**

| report | p99 | after the release | staleness p99 | last learner current, s |
|---|---|---|---|---|
| `kestrel.json` at 629bda3, with the earlier standby | 34.7 | 82.5, in a stall just after the swap | 176 | 4.0, 4.0 |
| a herd, 43 learners, two runs (the second is herd-near-43-learners) | 25.5, 25.9 | 25.4, 25.8 | 135, 136 | 6.1, 3.1 |
| herd-near-8-learners | 25.7 | 26.1 | 120 | 1.7 |
| herd-near-capped: voters at 1,200 Mbit/s and 150 MiB/s | 45.0 | 43.7 | 137 | 3.2 |
| thin-16-learners-near: 16 of 43 thin, on 50 Mbit/s, no hold | 26.1 | | 18 for the thin ones | |

Three herd runs were void, because a run began while the last one's voters still lingered. A third set of machines, earlier, gave `kestrel.json` a p99 of 38.7 and a staleness p99 of 212 at 7b2992f.

In power-cuts-43-learners, at 9c3ce39, the real power was cut to voter a and later to all three, and the marks were deleted. The first cut's worst second had a p99 of 95.
The second stopped receipts for 3.3 s. All 2,000,614 commands with a receipt were in the log afterwards, and 175 others got none. The backlog then reached the log faster than the narrow
links could carry it, and the slowest learners were 6 s behind, and still 4 s when the load ended. The voters ran outside the lab, so the report's one violation is that their machines gave no record.

The first second of load after an idle spell has a p99 of 75 to 490 in every run. It lies in the warm-up. We suspect TCP's slow start, and have not tested that.

## Before the detour and the standby
AMD EPYC VMs, with 43 learners of 2 cores unless stated, and 100 reads a second for each. The pool's network made the scenario's delays, and
each region's clients had a machine in that region. Clocks were set before each run. We replaced voters' and clients' machines that were losing much CPU time
before a run, but that changed within minutes. "Steal" is the cores that the hosts withheld from a, c and the spare (b, in a herd run).
A herd run is the first 40 s of `kestrel.json` with no swap. Every check held in each row.

| report | commit | cores: voters, clients | steal | p99 | after the first release | staleness p99 | last learner current, s |
|---|---|---|---|---|---|---|---|
| kestrel-calm-hosts | near cb02954 | 8, 4 | 0.1, 0.1, 0.1 | 54 | 46 | 144 | 2.0, 2.0 |
| kestrel-12-learners-busy-hosts | 4a6326d | 8, 8 | 0.5, 0.9, 0.5 | 625 | 117 | 272 | 3.1, 1.2 |
| kestrel-full-link | b96523d | 8, 8 | 0.1, 0.2, 0.1 | 486 | 62 | 3,530 | 4.7, 5.0 |
| kestrel-6-core-voters | 9ff83f4 | 6, 6 | 0.2, 0.0, 0.3, and 1.1 from a's clients | 194 | 162 | 4,440 | 27.1, 11.1 |
| kestrel-4-core-voters | 9ff83f4 | 4, 4 | 0.1, 0.1, 0.2 | 355 | 347 | 1,220 | 6.4, 3.1 |
| kestrel-no-zeros | 9ff83f4 * † | 8, 4 | 0.2, 0.3, 0.2, and 1.0 from b's clients | 85 | 91 | 192 | 2.5, 3.0 |
| **kestrel-final** | 9ff83f4 | 8, 4 | 0.7, 0.5, 0.7 | 105 | 75 | 164 | 3.2, 2.2 |
| kestrel-saved-credit | 9ff83f4 * | 8, 4 | 0.4, 0.5, 0.3 | 65 | 48 | 144 | 2.0, 2.3 |
| herd-final-43-learners | 9ff83f4 | 8, 4 | 0.7, 0.4, 0.5 | 36.5 | 37.0 | 128 | 2.2 |
| herd-final-8-learners | 9ff83f4 | 8, 4 | 1.0, 0.6, 0.4 | 68 | 35.6 | 84 | 1.5 |
| herd-final-capped (1,200 Mbit/s, 150 MiB/s) | 9ff83f4 | 8, 4 | 2.1, 0.3, 0.5 | 96 | 163 | 133 | 1.7 |

\* With a change that lets a held-up sender save up to 8 MiB of its free credit. Its effect cannot be told from the hosts', so it was left out.
† Also without filling segments with zeros.

The last six rows are the same machines. Left out are runs for diagnosis, most with 12 learners or fewer; the worst, with 2.6 and 3.0 cores taken from two
voters, had a p99 of 423 and a staleness p99 of 5.8 s. Several were void because machines started too late, and in several more the nodes
were stopped before the checks had finished.

To rehearse full size, 993 learners ran on the 43 machines at 500 commands/s for 30 s, with the hold and the swap. Every check held, p99 was
37 ms, staleness p99 125 ms, and the last learner was current after 1.4 s.

### What they show
- **The time that voter a is out decides p99.** Its clients' floor is then 40 ms, and each second's p99 is mostly 49 to 70. On calm hosts the other seconds'
  were mostly 31 to 37. On the better hosts it is out for 14 to 20 s: the scenario's 5 s, about 2 s to load its state, and 6 to 13 s to catch up.
- **The restore comes late.** It waits for the backup, which is paced and takes 19 to 33 s. So it landed 2 to 17 s after its time, and only in the
  first row's run while the second herd might still have been catching up.
- **`tally restore` is no longer the slow part.** Checking and copying side by side took it from about 8.5 s to within the scenario's 5.
- **Starved voters upset the relay graph, and that is ours.** As we read the logs, when their latency rises by over 350 ms, every learner finds its parent late. Learners then displace each
  other at the voters, and the graph grows to nine hops. On 6-core voters one such second at the start of load cost 40 s. A voter's `NotAhead`
  reaches only those who ask it; telling its whole tree that the log itself is late would be the next thing to try.
- **Voters need 8 cores here.** Tally uses 1.5 of them, but with the tunnels and the lab the machine is 3 to 4 busy. On 4 the term changed 74 times.
  In one sample of five VMs of each size, four with 8 cores lost 0.2 to 1.9 cores, and those with 4 almost none.
- **Staleness grows by about 11 ms a hop at the median, and 40 at p99.** Learners five hops down had a p99 of 260 to 280 ms. 1,000 machines are
  six or seven deep, so we expect them to miss 200 ms on this network.
- **A voter's cost does not depend on the herd,** from 8 learners to 43. The comparison of p99 is again lost in the hosts' noise: the run with 8 was the slower.
- **A retired voter goes on following the log,** which costs a sitting one 40 MB/s until it is switched off.

## The first runs
AMD EPYC VMs. Their traffic goes through tunnels that use their own cores (0.6 to 1.2 of them on a voter) and add 2 to 3 ms to a round trip,
on top of the scenario's delays. Unless stated, voters had 8 cores, and the clients three machines of 8 cores with `GOGC=400`. Reads were
scaled to 100 a second for each learner. "Steal" is the share of CPU time that the hosts withheld from voters a, b and c.

A herd run is `kestrel.json` cut to 30 s, with one `hold` at 15 s and no other event.

| run | learners | commit | steal, % | p99 | p99 after the first release | staleness p99 | last learner current, s | checks |
|---|---|---|---|---|---|---|---|---|
| kestrel, 4-core voters, one clients' machine | 8 of 2 cores | 2f695f2 | 5 on a | none | 966 | 10,600 * | 83 | failed † |
| kestrel, one clients' machine | 8 of 2 cores | 6bd9d4f | 2 on a | 483 | 500 | 190 * | 5.3, 2.8 | held |
| hold and swap, 150 clients on one machine | 45 of 2 cores | 0151339 | 1 on a | 44 | 44 | 355 * | 12.2 | held |
| kestrel | 43 of 2 cores | 1cc8a03 | 45, 1, 4 | 267 | 235 | 841 * | 27.7, 8.2 | held |
| kestrel | 43 of 3 cores | 165011a | 0, 0, 12 | 101 | 49 | 211 * | 3.5, 4.3 | held |
| herd, voters with `GOGC=300` | 43 of 3 cores | b49a339 | 10, 13, 11 | 116 | 51 | 204 | 4.4 | held |
| kestrel | 43 of 3 cores | b49a339 | 6, 7, 11 | 78 | 54 | 150 | 2.8, 2.4 | held |
| herd | 8 of 3 cores | b6fc8e1 | | 48 | 87 | 109 | 1.0 | held |
| herd | 43 of 3 cores | b6fc8e1 | 25, 5, 1 | 91 | 123 | 152 | 3.7 | held |
| herd, voters capped at 1,200 Mbit/s and 150 MiB/s | 43 of 3 cores | b6fc8e1 | 10, 7, 4 | 86 | 93 | 187 | 1.7 | held |
| the same | 43 of 3 cores | ‡ | 8, 7, 4 | 76 | 55 | 180 | 4.4 | held |

\* The clocks had not been aligned. On the 3-core machines the learners' were 17 to 75 ms behind, which flatters staleness by as much.
From b49a339 on they were set before a run, and drifted about 2 ms in two minutes.
† The machines were saturated, and the voters were stopped before the log had been read back, so the checks could not finish.
‡ 6f4ecdf with the budget of a9aad7a, except for how that detects an idle log.

Three short runs for diagnosis are left out, and two herd runs that were void: in one the machines got different start times, and
in the other eight records were collected too early.

### What they showed
- **A relay needed three cores.** On two, it and its tunnel and the lab used about 1.3, which left too little to gain on the log.
- **A voter's cost does not grow with the herd.** It sent 2.4 GB with 8 learners and with 43, and used 55 to 66 CPU seconds against 55 to 64.
- **In a calm second p99 is 40 to 47 ms,** so there is little room. While voter a is down it is 57 to 78 ms; the floor for a's clients is
  then 40 ms, plus the tunnels.
- **Stalls of 100 to 200 ms came every 5 to 20 s.** [Their causes](congestion-control.md) were found later.
- **The comparison with 8 learners is spoilt by steal,** which was high whenever 43 learners ran, so they probably shared the voters' hosts.
- **One clients' machine cannot carry 1,000 clients.** It sent 443 ms late at p99, which is why the lab now shares them among several.
- **A restored voter was slow:** it had recovered after 30 s, of which about 13 went on `tally restore` and the start. Before b49a339 it
  fetched from one peer only, at 45,000 to 85,000 entries/s, and took 39 s.

## The first real power cuts
At d979a2c, with no added delay, 40,000 commands/s, 300 clients and four learners, the power was cut to voter a and then to all three. Unsynced
writes were dropped, and the marks deleted. Cutting a left p99 under 30 ms. Cutting all stopped receipts for 4.1 s. All 1,998,510
commands with a receipt were in the log afterwards, and 2,279 others got none. The voters ran outside the lab, which a power cut would
have ended, so the report's one violation is that their machines gave no record.
