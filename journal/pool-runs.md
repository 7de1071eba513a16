# Runs on a pool of VMs

**400 learners and 1,000 machines have not been run.** Full size was to follow a clean run on 50 machines. On 50 every promise held, but
the latency targets did not. The reports are in [pool/](pool).

## The machines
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

## What they show
- **A relay needs three cores here.** On two, it and its tunnel and the lab use about 1.3, which leaves too little to gain on the log.
- **A voter's cost does not grow with the herd.** It sent 2.4 GB with 8 learners and with 43, and used 55 to 66 CPU seconds against 55 to 64.
- **In a calm second p99 is 40 to 47 ms,** so there is little room. While voter a is down it is 57 to 78 ms; the floor for a's clients is
  then 40 ms, plus the tunnels.
- **Stalls of 100 to 200 ms, every 5 to 20 s, are not explained,** and they alone put p99 over 50 ms. A probe beside each voter saw no slow
  sync and no late timer at those times. One fell outside any snapshot. Collecting garbage less often did not help. The tunnels are the
  next suspect; the product is not ruled out.
- **The comparison with 8 learners is spoilt by steal,** which was high whenever 43 learners ran, so they probably shared the voters' hosts.
- **One clients' machine cannot carry 1,000 clients.** It sent 443 ms late at p99, which is why the lab now shares them among several.
- **A restored voter was slow:** it had recovered after 30 s, of which about 13 went on `tally restore` and the start. Before b49a339 it
  fetched from one peer only, at 45,000 to 85,000 entries/s, and took 39 s.

## Real power cuts
At d979a2c, with no added delay, 40,000 commands/s, 300 clients and four learners, the power was cut to voter a and then to all three. Unsynced
writes were dropped, and the marks deleted. Cutting a left p99 under 30 ms. Cutting all stopped receipts for 4.1 s. All 1,998,510
commands with a receipt were in the log afterwards, and 2,279 others got none. The voters ran outside the lab, which a power cut would
have ended, so the report's one violation is that their machines gave no record.
