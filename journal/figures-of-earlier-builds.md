# Figures of earlier builds

These are the measurements up to 5d0f4bcf. [Performance](../docs/performance.md) has the present ones.

Times are in ms. The lab adds round trips of 12 (a-b), 22 (a-c) and 28 (b-c), so the floor for a receipt in a / b / c is 12 / 12 / 22. The load is 40,000 commands/s of 1 KB
unless stated; [lab-checks.md](../contributing/lab-checks.md) defines it. Tally runs with TLS, synced writes and verified receipts. The lab's clients are one process. They **share one check of each
certificate's signatures, and the hashes that their proofs have in common**; each proof is still checked against its root. Figures are from 32-core AMD EPYC VMs unless stated.
No run on this page gave a wrong answer. [The journal](final-figures.md) has the trials behind it.

## Receipts, results and reads

    go build -tags lab -o bin/ ./cmd/tally ./cmd/tally-lab && bin/tally-lab run scenarios/steady.json --dir /dev/shm

Each cell gives three runs in order, on a VM with no other work, with notaries, eight learners and data in memory. `steady` ran at 653ffd36, and the others at 54147acc.
In their first runs the VM's host was busy. "Voter b down" is `steady` with that voter killed for 28 of its 30 s. Every command was saved.

| | `steady` | voter b down | `failover` |
|---|---|---|---|
| a receipt, p50 | 19.3, 19.4, 19.1 | 37.1, 28.9, 29.4 | 39.4, 31.9, 32.4 |
| a receipt, p99 | 33.7, 34.1, 33.3 | 52.9, 41.5, 42.2 | 68.8, 46.0, 45.9 |
| the longest gap between receipts | 17, 16, 17 | 15, 24, 16 | 73, 63, 65 |
| the further wait for a confirmed result, p99 | 16.2, 16.1, 15.9 | 30.5, 25.9, 25.9 | 37.9, 31.6, 31.8 |
| reading one's own write, proved, p99 | 72.7, 73.2, 73.6 | 103, 68.8, 70.6 | 137, 77.9, 82.5 |
| any read, p99 | 10.9, 11.6, 12.1 | | |
| voter a's cores; its memory | 2.5; 1.1 GB | | |

After a power cut of all voters and notaries, receipts return with no operator. In `blackouts.json` cut to 107 s, at 2,000 commands/s and f6ad2e85, three runs had 51 cuts.
Every receipt held, and the gap in receipts was 2.9 to 4.1 s, of which the power was off for 0.5 s.

The rest of this page was measured before notaries and confirmed results, unless it names a later commit. [Together they cost](confirmed-results.md#the-second-measurement) about 4 ms at p99, and a fifth more of a voter's CPU.

## Against the second release and the peers

    go run -C bench . -work /dev/shm -patience 12s -cores 5 -length 10s -measures steady,clean-wan,lossy-wan,lossier-wan
    go run -C bench . -work /dev/shm -patience 12s -cores 7 -clients 3 -hold 10s -measures peak -rate 150000,200000,300000
    go run -C bench . -work /dev/shm -patience 12s -cores 7 -clients 3 -hold 6s -measures flood

At 87bd13b, the systems took turns for three rounds on one VM, on real packets of 1,500 bytes, with processors set apart for each node and **data in memory**, so a sync costs nothing.
**Loads were short:** 10 s after a warm-up of 2 s, and 6 s for the flood, which offers 450,000/s. `lossy-wan` loses 0.1% of packets and `lossier-wan` 1%.
Tally has 300 clients, but three for the rates and the flood, as the peers have. It has eight learners in `steady`, two in the `wan` scenarios and one for the rates.
The baseline is the product of the second release, 536a348, under today's packet lab (`-baseline`). "Never" means that the figure fell on a command that was not saved.

**The VM had no other work, but its host was busy for the first round and half of the second.** Those trials count, so they set the medians of `steady` and `clean-wan`.

| median (worst) | Tally | Tally's baseline | etcd | NATS JetStream | hashicorp/raft | Dragonboat |
| --- | --- | --- | --- | --- | --- | --- |
| steady: p50, ms | 35.9 (46.9) | 24.4 (26.2) | 28.2 (34.2) | not run | 28.5 (28.5) | 27.6 (29.4) |
| steady: p99, ms | 77.0 (302) | 43.4 (49.3) | 41.0 (60.5) | not run | 41.7 (41.7) | 39.0 (45.2) |
| steady: p99 in a, ms | 67.6 (398) | 37.2 (41.6) | 19.1 (38.5) | not run | 26.1 (26.3) | 16.7 (23.4) |
| steady: p99 in b, ms | 78.0 (169) | 36.8 (42.9) | 32.1 (55.3) | not run | 38.5 (39.2) | 29.7 (37.6) |
| steady: p99 in c, ms | 83.5 (165) | 46.5 (53.6) | 42.1 (65.2) | not run | 48.3 (48.8) | 39.7 (47.4) |
| steady: p99.9, ms | 96.5 (458) | 52.3 (59.1) | 43.3 (69.6) | not run | 57.2 (57.3) | 40.7 (50.0) |
| steady: CPU s per 100,000 | 13.8 (16.9) | 12.0 (12.4) | 10.0 (10.8) | not run | 2.5 (2.5) | 8.2 (9.3) |
| clean-wan: p99, ms | 41.5 (57.0) | not run | not run | not run | not run | not run |
| lossy-wan: p99, ms | 28.1 (55.2) | never (never) | not run | 215 (260) | not run | 321 (321) |
| lossier-wan: p99, ms | 27.9 (75.4) | not run | not run | 295 (323) | not run | not run |
| flood: saved a second | 328,647 (218,366) | not run | not run | not run | 170,439 (170,439) | 448,215 (447,952) |
| highest rate with p99 under 50 ms | 200,000 (200,000) | not run | not run | not run | 150,000 (150,000) | 300,000 (300,000) |

Each cell has three trials. These come from cb0ab09, on another VM and before some fixes to the lab: hashicorp/raft, NATS at 1% loss, and the baseline and Dragonboat under loss.
Of them, the last two and hashicorp/raft's rates and flood are single trials. Tally was offered 150,000 and 200,000/s, and Dragonboat 300,000.
`-measures= -out comparison` makes the table and the plot again from [the trials](comparison/trials.csv).

| `steady`: p99 in a / b / c | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| CPU seconds for which the VM waited for its host, in about three minutes | 962 | 430 | 16 |
| Tally | 398 / 169 / 165 | 67.6 / 78.0 / 83.5 | 19.3 / 20.3 / 30.1 |
| Tally with three clients | 87.2 / 106 / 90.0 | 24.5 / 26.4 / 36.1 | 18.4 / 19.8 / 29.4 |
| the baseline | 41.6 / 42.9 / 53.6 | 37.2 / 36.8 / 46.5 | 19.0 / 18.9 / 32.3 |
| etcd | 38.5 / 55.3 / 65.2 | 19.1 / 32.1 / 42.1 | 17.4 / 30.1 / 40.0 |
| Dragonboat | 23.4 / 37.6 / 47.4 | 16.7 / 29.7 / 39.7 | 15.8 / 28.7 / 38.6 |

- **On a busy host Tally was slower than the baseline and the peers, and missed 50 ms.** The wait was not measured for each trial, so how much of that is Tally's own is not known.
  On the calm host it was level with the baseline, 8 to 10 ms ahead of etcd and Dragonboat in b and c, and 2 to 4 behind them in a.
- **Under loss Tally's median p99 is a seventh and a tenth of NATS's**, the best peer there, and it saved every command. In the first second p99 was at most 33 in rounds 2 and 3, and 146 and 686 in round 1.
  The baseline saved 12% of the commands. The peers' p99 comes from one stall, which fits BBR's probe every ten seconds; in NATS's median second it was about 70 and 100.
- **Tally uses more CPU.** With three clients it took 12.2, 15.2 and 14.6 CPU seconds for 100,000 commands, state hashes included. etcd took 7.4, 10.8 and 10.0.
- **Tally held 200,000/s in all three trials,** with a p99 of 34 to 35. At 150,000/s p99 was 32 and 38, but in round 1 it saved only 72% of the commands.
- **Dragonboat carries more.** It saved all of the flood, with a p99 of 44 (52), so its limit was not found.

![p99 against the offered rate](comparison/rate.svg)

| Peer | Setting ([how they were chosen](peer-settings.md)) |
|---|---|
| etcd 3.7.5 | each 1 ms of commands in one put, sent to the leader; backend commit every 10 ms |
| NATS JetStream 2.15.3 | each 5 ms in one message; three replicas, `sync_interval: always` |
| hashicorp/raft 1.8.0 | each 4 ms in one entry; raft-wal, no state machine |
| Dragonboat 4 | each 1 ms in one entry; one shard, the Tan log, no state machine |

The peers sync every write, lead from a, and get large TCP buffers, with CUBIC without loss and BBR with it. They run without TLS, learners, reads or signed receipts,
and each region's clients share one batch and one connection.

## Faults and overload

`tally-lab run scenarios/NAME.json --dir /dev/shm --voter-cores 5`, at 67bb8d0, on a VM with no other work but a busy host. Each figure in a cell is one run.
[The journal](final-figures.md#faults-and-overload) has the runs of slightly earlier builds, some of them far worse.

| Scenario | p99 | Slowest | Notes |
|---|---|---|---|
| `failover` | 42.6 | 144 | longest gap 75.8 |
| `failover` with 0.1% loss | 42.7 | 272 | longest gap 83.1 |
| `stalled-path` | 28.2, 28.8 | 42.9, 47.0 | the lab itself sent up to 12 and 15.5 late |
| `stalled-path` cut to 15 s, in the three rounds above (87bd13b) | 47.5, 28.2, 28.2 | 91.4, 39.9, 35.6 | the lab sent up to 31, 2.7 and 2.2 late |
| `region-returns`, regions a / c | 41.7 / 37.5, 41.7 / 34.4 | | all saved |
| `crowd-grey` | 55.9, 57.1 | 113, 114 | |

These ran at 12d7176 with `--voter-cores 3`, on 18 cores of a VM that **had other work** (load average over 200).

| Scenario | Result |
|---|---|
| `capped-links` | saves 31,600, 31,800 and 31,900/s, which is 91 to 92% of the 34,600 computed from the cap. In the second that starts 1 s after the overload, p99 is 28, 27 and 29 |
| `capped-disks` | saves 23,100, 23,500 and 22,700/s, which is 83 to 85% of the 27,500 that the cap would allow the log alone. In that second, p99 is 35, 156 and 31 |
| `mixed-lossy`; `mixed-lopsided` | p99 42.5; 40.1 |
| `crowd-grey` | p99 121, with the lab up to 51 late |
| 200 commands/s, with 300 ms added to every sync (at cd71fa2) | all saved; p99 616, longest gap 303 |

These were last run at cb0ab09, once each, with `--voter-cores 5` on a VM that had other work.

| Scenario | p99 | Slowest | Notes |
|---|---|---|---|
| `steady`, voters on one disk | 28.4 | 59 | p99 in a / b / c: 19.5 / 19.5 / 29.7. Staleness p99 38 |
| `clumped-loss`, cut to 15 s | 26.4 | 46 | p99 30.1 in a later run of 8 s, its first second included |
| `heavy-clumped-loss`, cut to 15 s | 29.9 | 49 | |
| `burst-on-doubling` | 34.8 | 40 | |
| `bursts`, of 10,000 | 48.7 | 68 | |

A VM's one disk slows after 12 to 16 GiB of writes, so a long or fast run with all nodes on it measures that disk.
An idle voter takes 6.2 to 6.5% of a core on a VM of its own, and 6.5 to 7.1% on a busy one.

## Learners

`tally-lab run scenarios/NAME.json --dir /dev/shm`, on one VM with no other work unless stated, so the learners compete with the voters for processors.
**With 100 learners or more, the lab runs them at idle priority on one thread each, and resumes their connections 25 µs apart.** That spares the receipts, and counts against staleness and catching up.

| Scenario | Commit | Receipts' p99 | Staleness p50 / p99 | The last learner is current after |
|---|---|---|---|---|
| `narrow-links`, 40 learners | 48690a6 | 32.2 | 44 / 97 | 4.0 s |
| that, with 5% lying, paused or killed, then a voter paused | about 18d22a2, traced | 36.5 | 46 / 84; p99 164 and 439 on a busy VM | 12.4 s, for those killed |
| `shallow-buffers` | 48690a6 | 32.5 | 65 / 147 | |
| `lossy-learners`, 20 at the full rate, three runs | about 18d22a2, traced | 48.2, 42.9, 45.9 | 97 / 537, 89 / 410, 80 / 437 | |
| that at 10,000/s with 0.4% loss, on a busy VM | 02a2b7f | 28.5 | 45 / 75 | |
| a voter killed and paused, 0.1% loss, 5 learners, on a busy VM | 02a2b7f | 50.3 | 34 / 86 | |
| `bad-relays`, 60 learners, on a busy VM | 7387262 | 35.7 | p99 49.3 | 1.1 s at most |
| `herd-one-machine`, 400 learners, voters on disk, three runs | f21c12a | 38.6, 50.1, 36.0; after the release 37.7, 40.2, 39.1 | p99 855 (of few samples), 6,830, 9,860 | 44.5, 41.2, 41.2 s, once the load had ended |

In `herd-one-machine` the learners are short of processors, and the median one sent twice the log. `lossy-learners` at the full rate keeps 27 of the 32 cores busy.
In a simulation of 10,000 learners under churn (`go test ./internal/feed/route -run 'TestChurn$' -churn.learners 10000`, 5 MB/s, at 521813c), staleness p99 was 77.
The busiest learner sent 1.78 times the log, and the sealing voter 1.51 times.

**A learner's cost** was measured in `steady` with 20 learners, ten million accounts, 30 clients and 2,000 reads a second, for 15 s. The builds took turns, each under its own lab.

| The median learner, in three runs | about 1c89eff | 536a348 |
|---|---|---|
| cores | 0.79, 0.78, 0.81 | 0.80, 0.48, 0.48 |
| peak memory, GB | 0.96, 0.95, 0.94 | 0.66, 0.64, 0.65 |
| staleness p99 | 376 to 1,020 | 34 to 2,230 |

The VM was short of processors in the first run, and in every run 23 nodes hash their state on it at the same instant. Later, with ten learners on a busy VM, one took 0.53 to 0.61 core and 0.84 to 0.90 GB, in two runs.

**Enrolment** (`go test ./internal/testing/kit/doctest -run Enrolment -v -branches 400 -program PATH`; one run, 403 nodes on one VM, 200 commands/s): 400 learners enrolled one after another in 90 s,
and the CA was rotated in 3 s. A revocation ended its connection on all other nodes within 430 ms. No command failed, but the VM was saturated: p99 was 26 in the median second and 370 in the worst.

## Targets that are missed

[The runs on separate machines](#on-separate-machines) have their own table.

| Measure | Target | Result |
|---|---|---|
| `steady` cut to 10 s, p99 in a / b / c | 17 / 17 / 27, and ahead of every peer | 40 / 40 / 50, 23 / 25 / 36 and 24 / 25 / 34 at f2f11696, the first on a busy host. That is behind etcd and Dragonboat in a |
| the wait for a confirmed result, p99 | 15 | 15.9 to 16.2 |
| 0.1% and 1% loss, the first second included | p99 under 40, within 3 of that without loss, and a fifth of the best peer's | met in two rounds of three; 55 and 75 on the busy host |
| highest rate with p99 under 50 | 600,000/s, and twice the best peer's | 250,000/s in one run of three, and less in two, on a busy host (ee265d03, 8 s, eight cores a voter). Dragonboat held 300,000, the most offered, in two |
| offered 600,000/s | more than any peer | 393,000, 416,000 and 437,000/s at f2f11696 with no learner. Dragonboat saved all of 450,000 in an earlier run |
| `national-peak`: 300,000/s from 5,000 clients, and the leader killed | p99 under 50, none refused | one machine holds 110,000/s with no fault or learner, at a p99 of 44 to 52. At 100,000/s with the kill, no run of four recovered |
| the voters' CPU, with three clients | etcd's, state hashes apart | 1.4 to 1.6 times that, with them; not measured without |
| an idle voter | 3% of a core | 6.2 to 7.1% |
| a stalled path | no command over 40 | over it in three runs of five: 43, 47 and 91, each with the lab sending 12 or more late |
| `failover` | gap under 60, and slowest under 150, with loss too | gaps of 60.4, 64.4 and 63.7 at f62bf4fe, with a p99 of 54, 47 and 46. An earlier build had, with loss, a gap of 83 and a slowest of 272 |
| `crowd-grey` | p99 under 50 | 58, in one run at 89e8615c |
| `mixed-tight` | p99 under 50 | 43, 44 and 64, all saved, at 2c2387c4 |
| `capped-disks` | 90% of the cap used; p99 under 50 within 1 s | 83 to 85% in an earlier build; 1 s and 2 s in two runs on a busy VM |
| a voter's log on disk | 1.2 times the log, the index apart | met, but [1.28 with the index](#storage) |
| `herd-one-machine` | p99 under 50; staleness p99 under 100; current within 3 s | 50.1 in one run of three; up to 9,860; 41 to 45 s |
| `narrow-links` with failing learners | staleness p99 under 150 | met on a VM of its own; 164 and 439 on a busy one |
| `lossy-learners` | staleness p99 under 200; 250 on capped links | 410 to 537; not measured on capped links |
| the median learner, with ten million accounts | 0.75 core | 0.78 to 0.81 |
| references, and the ledger's second rules | p99 within 1 of that without them | [1.2 to 2.6, and 1.7 to 12.5, more](#ledger-and-state) |
| balances over gRPC and JSON | within 3 times of 536a348's Go client | met on a quiet VM; [3.0 to 3.8 times](#the-api) on 18 cores |
| `references` | p99 within 2 of `steady` | 37.3, 35.8 and 35.3 against 44.0, 34.9 and 31.3, at f62bf4fe with few references stored. On a starved host 0.7 to 6% of the commands were not saved, where `steady` saved all |
| `tally export postgres`, backfilling | 100,000 commands/s | 44,000, 57,000 and 70,000 at 9c48cb65 |
| an honest client beside abusers | p99 within 5 of its usual | [7 and 13 more](#the-api) under all kinds at once; 108 on a voter with one core |

## On separate machines

`kestrel.json` by `tally-lab play --direct`, on VMs as they came: voters of 8 cores, notaries of 2, learners of 3, and three clients' machines of 6 or 8.
Data was on disk, and the hosts' network made the delays, with large packets. Each column is another set of VMs. [The journal](main-job-on-machines.md) has every run.

| Measure | Target | 8 learners, calm hosts (b57d4eb0) | 8 learners, busier hosts (01c84781) | 400 learners (b8e93c0a) |
|---|---|---|---|---|
| the most processor time withheld from a voter | | 4%, 9% | 9%, 13% | 36% |
| the worst bare round trip between voters, p99 | | 36, 40 | 45, 75 | 149 |
| receipts' p50 | | 29, 32 | 32, 34 | 84 |
| receipts' p99 | under 45; 50 with 400 | **52, 60** | **80, 347** | **1,160** |
| commands refused, of four million | none | 0, 0 | 0, 0 | **4,112** |
| the restored voter is back, s | 5 | **8.0, 7.3** | 4.0, 4.5 | **18.5** |
| the swap lands, s | 0.3 | 0.29, 0.24 | 0.30, 0.25 | **0.34** |
| the slower herd is current, s | 2; 5 with 400 | **2.4, 2.4** | **2.1, 2.4** | **never** |
| staleness p99 | 150 | 141, **170** | 95, 128 | **915** |
| the median learner's cores | 0.5 | **0.88, 0.87** | **0.82, 0.82** | **0.91** |

**The run with 400 learners failed.** No check found a wrong answer, but three starved learners stopped for good, and 17 learners' machines were ended before they had written a record.
A [deadlock](stuck-learners.md) that fits those three is mended, and the run has not been repeated. 1,000 machines are not measured.

## Single parts

These come from various commits of the third release, on a 32-core VM that was busy with other work unless it says "quiet". Each is one run unless it lists several.

### The API

One call at a time against an idle cluster with no added delay, by `go test ./internal/api -run '^$' -bench Calls -benchtime 150ms`.
Each figure is a p50 in ms. Only the Go client and `tally` verify their answers. `tally` takes 12 ms to start and makes new connections each time.

| Call | Go client | gRPC | JSON | `tally` |
|---|---|---|---|---|
| transfer with a memo of 1 KB | 1.7 | 2.1 | 2.5 | 33 |
| balance | 0.12 | 0.52 | 0.53 | 22 |
| balance behind a barrier, back to back | 9.5 | 10 | 10 | up to 1,000: it waits for the next state hash |
| look-up by id | 0.18 | 0.51 | 0.59 | 29 |
| history of 20 entries | 0.94 | 0.98 | 2.2 | 32 |

With many callers, in thousands of calls a second (`go test ./internal/api -run '^$' -bench PeakCalls -benchtime 1s`; two runs each, in turn):

| Call | Go client of 536a348 | Go client | gRPC | JSON |
|---|---|---|---|---|
| transfer (quiet) | 60, 57 | 52, 52 | 23, 31 | 28, 30 |
| balance (quiet), which today's Go client proves | 101, 93 | 54, 56 | 53, 62 | 54, 60 |
| balance, on 18 cores | 188, 177 | 101, 106 | 56, 58 | 50, 53 |

The abuse benchmark (`go test ./internal/api/gate -run '^$' -bench Abuse -benchtime 1x`) times an honest client while two voters are abused.
**It gives the voters, the timed client and the abusers cores of their own, so its figures cannot be compared with those of earlier runs, which shared them.** Voters peaked at 1.2 GiB.

| The honest client's p99 | No abuse | One kind of abuse | All at once |
|---|---|---|---|
| four cores a voter (quiet, at cc25be6) | 2.7, 2.5 | 5.6 and 9.0 for frames that are never read; 2.8 to 5.4 for the others, two of them on an earlier build | 15.4, 9.6 |
| the same code at a load average of 480 | 7.2 | 19.5 for unread frames, 11 for unfinished bodies | 15 |
| one core a voter, on an earlier build | 2.4 | | 108 |

### Clients in other languages

`go test ./clients/conformance -run '^$' -bench Payments -benchtime 240000x`, [with the clients installed](../clients/conformance/README.md), has one process pay three voters on loopback, and waits for each verified result.
These are single runs on a 32-core VM at a load average of 80 to 190, so compare waits only within a row.

| One process | Go | Java | Node | Python |
|---|---|---|---|---|
| Most payments a second | 56,600 | 90,700 | 16,800 | 11,000 |
| Median at 40,000 a second, ms | 14.8 | 10.7 | | |
| Median at 10,000 a second, ms | 3.0 | 3.1 | | |
| The same on a busier host, and an earlier build | 21 | 20 | 54 | 134 |

The first row's runs met different loads, and those of Node and Python shared three cores with the voters. The target is a median within 2 ms of Go's. Node and Python miss it at 10,000 a second, where they use most of their one thread.

### Storage

| Measure | Figure |
|---|---|
| a voter's log files, against the entries' bytes (`steady` for 8 s on ext4) | 1.09 times |
| pages sent to the disk in that run, snapshots apart | the log 1.14 times, the index 0.14, **together 1.28**. The lab's `log_bytes_written` leaves the index out; up to cb0ab09 it counted it |
| an audit of a data folder; of an archive. The ledger's replay, on one core, is the limit | 1.14; 1.08 GB/s (`go test ./internal/ops/audit -run '^$' -bench Audit -benchtime 3x`) |
| a statement of 301 lines, each in another pack of an archive that answers in 20 ms | 6.9 and 7.3 s, at one request a line; 0.08 s when repeated |

### Ledger and state

With ten million accounts and no added delay, in three runs at ff843ae (quiet, in memory; `go test ./client -run '^$' -bench 'LargeState|BothRules' -benchtime 1x -phase 6s -zipf 1.1`):

| Commands | p99 | The one learner's cores |
|---|---|---|
| only logged | 7.5, 6.7, 5.8 | 0.41 to 0.44 |
| transfers with references | 8.7, 9.3, 7.6 | 0.72 to 0.83 |
| plain transfers under the first rules | 6.5, 7.4, 6.8 | |
| plain transfers under the second rules | 18.9, 9.6, 8.5 | |

| Measure | Figure |
|---|---|
| proved balances from one learner (`LargeState`, at cb0ab09) | 20,000/s with a p99 of 2.2, on 2.3 cores and 1.0 GB |
| `tally bulk`, a million lines (`go test ./internal/ops/cli -run '^$' -bench Bulk -benchtime 1x`, at 68334c64, on loopback with data in memory; the host was busy in each second run) | 163,000, 64,000 and 112,000 lines/s. With references 117,000, 103,000 and 115,000. At most 269 MiB |
| the same with references, and the leader frozen for 300 ms in every second | 104,000, 65,000 and 105,000 lines/s, with no entry `out_of_turn`. Of the six runs above, the slowest had 0.32% and the others none |
| `tally statement`, ten million lines | 106 s as CSV, in 63 MB; 173 s as JSON piped into `tally verify`, in 95 and 64 MB. With memos of up to 1 MB, at most 171 MB |
| applying a transfer among ten million accounts (quiet; `go test ./ledger -run '^$' -bench 'Rules2\|BenchmarkTransfer'`) | 0.45 µs; 3.0 µs with a reference in a full window |
| noting a plain transfer, so that a batch can be compared with it (busy; `go test ./ledger -run '^$' -bench Notes -benchtime 1x -accounts 1000000`) | 0.16 to 0.33 µs on top of 0.5 to 0.65, in 36 MB; 0.7 to 1.25 µs if its owner has sent a batch. An owner's first comparison with a million payments stops a node for 0.3 s |
| all of a node's work to apply an entry, at that size (quiet; `go test ./internal/replica -run '^$' -bench 'Accept/.*1000' -benchtime 600000x`) | 2.8, 2.7 and 2.6 µs on a slow host; 1.6 to 2.0 on others |
| the switch to the ledger's second rules stops a node for | 0.65 and 1.4 s |

With 100 million accounts at 2,000 commands/s, a voter on three cores of a busy VM took 15 s from a kill to voting. Latency while all voters write such snapshots has not been measured on a quiet machine.

## Before tickets
These are of 6ba7bc74, whose batches and proposals each waited for a sync and the notary, and of a lab that relayed the notaries' calls.

Each cell gives three runs in order, on a VM with no other work, with notaries, eight learners and data in memory. `steady` and `failover` ran at 6ba7bc74, and "voter b down" and the last row at 54147acc. `steady`'s confirmed results and reads are of 250cf4db.
In turn with those runs, the last release had a p99 of 52.0, 44.7 and 45.5 in `steady`, and 55.3, 53.5 and 57.7 in `failover`. There its p99.9 was better: 95 to 98, against 119 to 135.
"Voter b down" is `steady` with that voter killed for 28 of its 30 s. Every command was saved.
Batches and proposals wait for the notary too, which [adds](bugs/sim-1.md) about 5 ms at p50 and 7 at p99 in `steady`, and **takes `failover` past 50 ms**. The figures of other commits lack that.

| | `steady` | voter b down | `failover` |
|---|---|---|---|
| a receipt, p50 | 26.3, 24.9, 26.6 | 37.1, 28.9, 29.4 | 36.0, 35.4, 35.3 |
| a receipt, p99 | 45.7, 42.2, 45.2 | 52.9, 41.5, 42.2 | 55.0, 59.3, 54.6 |
| the longest gap between receipts | 40, 19, 20 | 15, 24, 16 | 62, 85, 72 |
| the further wait for a confirmed result, p99 | 16.7, 16.5, 16.4 | 30.5, 25.9, 25.9 | 32.6, 32.3, 32.3 |
| reading one's own write, proved, p99 | 79.7, 75.2, 85.3 | 103, 68.8, 70.6 | 99.3, 94.2, 88.3 |
| any read, p99 | 33.4, 34.5, 33.7 | | 37.1, 34.5, 34.8 |
| voter a's cores; its memory | 2.5; 1.1 GB | | |

## Against the second release and the peers

    go run -C bench . -work /dev/shm -patience 12s -cores 5 -length 10s -measures steady,clean-wan,lossy-wan,lossier-wan
    go run -C bench . -work /dev/shm -patience 12s -cores 7 -clients 3 -hold 10s -measures peak -rate 150000,200000,300000
    go run -C bench . -work /dev/shm -patience 12s -cores 7 -clients 3 -hold 6s -measures flood

At 87bd13b, the systems took turns for three rounds on one VM, on real packets of 1,500 bytes, with processors set apart for each node and **data in memory**, so a sync costs nothing.
**Loads were short:** 10 s after a warm-up of 2 s, and 6 s for the flood, which offers 450,000/s. `lossy-wan` loses 0.1% of packets and `lossier-wan` 1%.
Tally has 300 clients, but three for the rates and the flood, as the peers have. It has eight learners in `steady`, two in the `wan` scenarios and one for the rates.
The baseline is the product of the second release, 536a348, under today's packet lab (`-baseline`). "Never" means that the figure fell on a command that was not saved.

**The VM had no other work, but its host was busy for the first round and half of the second.** Those trials count, so they set the medians of `steady` and `clean-wan`.

| median (worst) | Tally | Tally's baseline | etcd | NATS JetStream | hashicorp/raft | Dragonboat |
| --- | --- | --- | --- | --- | --- | --- |
| steady: p50, ms | 35.9 (46.9) | 24.4 (26.2) | 28.2 (34.2) | not run | 28.5 (28.5) | 27.6 (29.4) |
| steady: p99, ms | 77.0 (302) | 43.4 (49.3) | 41.0 (60.5) | not run | 41.7 (41.7) | 39.0 (45.2) |
| steady: p99 in a, ms | 67.6 (398) | 37.2 (41.6) | 19.1 (38.5) | not run | 26.1 (26.3) | 16.7 (23.4) |
| steady: p99 in b, ms | 78.0 (169) | 36.8 (42.9) | 32.1 (55.3) | not run | 38.5 (39.2) | 29.7 (37.6) |
| steady: p99 in c, ms | 83.5 (165) | 46.5 (53.6) | 42.1 (65.2) | not run | 48.3 (48.8) | 39.7 (47.4) |
| steady: p99.9, ms | 96.5 (458) | 52.3 (59.1) | 43.3 (69.6) | not run | 57.2 (57.3) | 40.7 (50.0) |
| steady: CPU s per 100,000 | 13.8 (16.9) | 12.0 (12.4) | 10.0 (10.8) | not run | 2.5 (2.5) | 8.2 (9.3) |
| clean-wan: p99, ms | 41.5 (57.0) | not run | not run | not run | not run | not run |
| lossy-wan: p99, ms | 28.1 (55.2) | never (never) | not run | 215 (260) | not run | 321 (321) |
| lossier-wan: p99, ms | 27.9 (75.4) | not run | not run | 295 (323) | not run | not run |
| flood: saved a second | 328,647 (218,366) | not run | not run | not run | 170,439 (170,439) | 448,215 (447,952) |
| highest rate with p99 under 50 ms | 200,000 (200,000) | not run | not run | not run | 150,000 (150,000) | 300,000 (300,000) |

Each cell has three trials. These come from cb0ab09, on another VM and before some fixes to the lab: hashicorp/raft, NATS at 1% loss, and the baseline and Dragonboat under loss.
Of them, the last two and hashicorp/raft's rates and flood are single trials. Tally was offered 150,000 and 200,000/s, and Dragonboat 300,000.
`-measures= -out comparison` makes the table and the plot again from [the trials](comparison/trials.csv).

| `steady`: p99 in a / b / c | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| CPU seconds for which the VM waited for its host, in about three minutes | 962 | 430 | 16 |
| Tally | 398 / 169 / 165 | 67.6 / 78.0 / 83.5 | 19.3 / 20.3 / 30.1 |
| Tally with three clients | 87.2 / 106 / 90.0 | 24.5 / 26.4 / 36.1 | 18.4 / 19.8 / 29.4 |
| the baseline | 41.6 / 42.9 / 53.6 | 37.2 / 36.8 / 46.5 | 19.0 / 18.9 / 32.3 |
| etcd | 38.5 / 55.3 / 65.2 | 19.1 / 32.1 / 42.1 | 17.4 / 30.1 / 40.0 |
| Dragonboat | 23.4 / 37.6 / 47.4 | 16.7 / 29.7 / 39.7 | 15.8 / 28.7 / 38.6 |

- **On a busy host Tally was slower than the baseline and the peers, and missed 50 ms.** The wait was not measured for each trial, so how much of that is Tally's own is not known.
  On the calm host it was level with the baseline, 8 to 10 ms ahead of etcd and Dragonboat in b and c, and 2 to 4 behind them in a.
- **Under loss Tally's median p99 is a seventh and a tenth of NATS's**, the best peer there, and it saved every command. In the first second p99 was at most 33 in rounds 2 and 3, and 146 and 686 in round 1.
  The baseline saved 12% of the commands. The peers' p99 comes from one stall, which fits BBR's probe every ten seconds; in NATS's median second it was about 70 and 100.
- **Tally uses more CPU.** With three clients it took 12.2, 15.2 and 14.6 CPU seconds for 100,000 commands, state hashes included. etcd took 7.4, 10.8 and 10.0.
- **Tally held 200,000/s in all three trials,** with a p99 of 34 to 35. At 150,000/s p99 was 32 and 38, but in round 1 it saved only 72% of the commands.
- **Dragonboat carries more.** It saved all of the flood, with a p99 of 44 (52), so its limit was not found.

![p99 against the offered rate](comparison/rate.svg)

| Peer | Setting ([how they were chosen](peer-settings.md)) |
|---|---|
| etcd 3.7.5 | each 1 ms of commands in one put, sent to the leader; backend commit every 10 ms |
| NATS JetStream 2.15.3 | each 5 ms in one message; three replicas, `sync_interval: always` |
| hashicorp/raft 1.8.0 | each 4 ms in one entry; raft-wal, no state machine |
| Dragonboat 4 | each 1 ms in one entry; one shard, the Tan log, no state machine |

The peers sync every write, lead from a, and get large TCP buffers, with CUBIC without loss and BBR with it. They run without TLS, learners, reads or signed receipts,
and each region's clients share one batch and one connection.

## Faults and overload

`tally-lab run scenarios/NAME.json --dir /dev/shm --voter-cores 5`, at 67bb8d0, on a VM with no other work but a busy host. Each figure in a cell is one run.
[The journal](final-figures.md#faults-and-overload) has the runs of slightly earlier builds, some of them far worse.

| Scenario | p99 | Slowest | Notes |
|---|---|---|---|
| `failover` | 42.6 | 144 | longest gap 75.8 |
| `failover` with 0.1% loss | 42.7 | 272 | longest gap 83.1 |
| `stalled-path` | 28.2, 28.8 | 42.9, 47.0 | the lab itself sent up to 12 and 15.5 late |
| `stalled-path` cut to 15 s, in the three rounds above (87bd13b) | 47.5, 28.2, 28.2 | 91.4, 39.9, 35.6 | the lab sent up to 31, 2.7 and 2.2 late |
| `region-returns`, regions a / c | 41.7 / 37.5, 41.7 / 34.4 | | all saved |
| `crowd-grey` | 55.9, 57.1 | 113, 114 | |

These ran at 12d7176 with `--voter-cores 3`, on 18 cores of a VM that **had other work** (load average over 200).

| Scenario | Result |
|---|---|
| `capped-links` | saves 31,600, 31,800 and 31,900/s, which is 91 to 92% of the 34,600 computed from the cap. In the second that starts 1 s after the overload, p99 is 28, 27 and 29 |
| `capped-disks` | saves 23,100, 23,500 and 22,700/s, which is 83 to 85% of the 27,500 that the cap would allow the log alone. In that second, p99 is 35, 156 and 31 |
| `mixed-lossy`; `mixed-lopsided` | p99 42.5; 40.1 |
| `mixed-tight` | p99 2,070, and 58 commands unsaved: the second fault comes while the first voter is still catching up |
| `crowd-grey` | p99 121, with the lab up to 51 late |
| 200 commands/s, with 300 ms added to every sync (at cd71fa2) | all saved; p99 616, longest gap 303 |

These were last run at cb0ab09, once each, with `--voter-cores 5` on a VM that had other work.

| Scenario | p99 | Slowest | Notes |
|---|---|---|---|
| `steady`, voters on one disk | 28.4 | 59 | p99 in a / b / c: 19.5 / 19.5 / 29.7. Staleness p99 38 |
| `clumped-loss`, cut to 15 s | 26.4 | 46 | p99 30.1 in a later run of 8 s, its first second included |
| `heavy-clumped-loss`, cut to 15 s | 29.9 | 49 | |
| `burst-on-doubling` | 34.8 | 40 | |
| `bursts`, of 10,000 | 48.7 | 68 | |

A VM's one disk slows after 12 to 16 GiB of writes, so a long or fast run with all nodes on it measures that disk.
An idle voter takes 6.2 to 6.5% of a core on a VM of its own, and 6.5 to 7.1% on a busy one.

## A failover at 1b5a5aee
Three runs on a 32-core VM, with data in memory.

| | `failover` |
|---|---|
| processor time that the host withheld, % | **14.5, 14.1,** 0.1 |
| a receipt, p50 | 39.1, 38.7, 31.5 |
| a receipt, p99 | 90.4, 67.2, 45.9 |
| that in a / b / c, in the run with the median p99 | 70 / 64 / 67 |
| the longest gap between receipts | 59, 51, 67 |
| commands refused | none |
| reading one's own write, proved, p99 | 150, 95, 73 |
| cores of the three voters | 5.7, 5.7, 6.7 |
| cores of one learner | 0.95, 0.98, 0.96 |

## From 7d4faa47 to ac27c2f0

Each cell gives three runs on a 32-core VM, with data in memory.

ac27c2f0 ran in turn with 2218b159, with `--duration 15s --warmup 3s` for `steady`. **The host withheld processor time in every run,** and in `failover` less from the newer build.

| | 2218b159 | ac27c2f0 |
|---|---|---|
| `steady`: time that the host withheld, % | 14, 16, 7 | 14, 13, 10 |
| a receipt, p50 | 29.2, 27.9, 22.4 | 25.9, 24.4, 22.5 |
| a receipt, p99 | 59.3, 50.4, 42.3 | 45.0, 42.4, 39.8 |
| reading one's own write, proved, p99 | 111, 112, 81 | 73, 69, 67 |
| cores of one learner | 1.03, 1.01, 1.01 | 0.98, 0.99, 0.97 |
| `failover`: time that the host withheld, % | 16, 9, 16 | 7, 5, 11 |
| a receipt, p99 | 74.9, 59.4, 95.7 | 57.9, 53.8, 57.2 |
| the longest gap between receipts | 36, 44, 102 | 37, 41, 40 |

On a calm host, two runs of a shortened `failover` at a build between those two had a p99 of 45.7 and 44.2, and longest gaps of 42 and 28.

`steady` ran for 17 s at 7d4faa47. "Like for like" adds `--clients 3 --learners 0 --reads 0`, which is the peers' load. That load also ran for 10 s at 250,000/s, at 1b5a5aee.

| | `steady` | like for like | 250,000/s |
|---|---|---|---|
| processor time that the host withheld, % | 0.2, 0.1, 1.5 | 0.0, 0.1, 0.8 | **26.4,** 0.2, 0.1 |
| a receipt, p50 | 18.3, 18.6, 20.3 | 16.8, 16.9, 17.6 | 50.3, 22.3, 21.3 |
| a receipt, p99 | 33.2, 34.0, 35.5 | 28.6, 29.1, 32.0 | 173, 39.3, 36.6 |
| that in a / b / c, in the run with the median p99 | 26 / 27 / 36 | 20 / 20 / 30 | 29 / 31 / 43 |
| the longest gap between receipts | 18, 32, 16 | 17, 16, 17 | 24, 25, 18 |
| commands refused | none | none | 3%, none, none |
| reading one's own write, proved, p99 | 66, 66, 70 | | |
| cores of the three voters | 7.4, 7.5, 7.4 | 6.3, 6.4, 6.7 | 12.4, 14.1, 14.3 |
| cores of one learner | 0.94, 0.95, 1.00 | | |

These ran with the same command on the same kind of VM. The first two had a shorter `--duration` than their scenarios, whose value was not recorded.

| Scenario | Commit | Measure | Figure |
|---|---|---|---|
| `slow-syncs`: `steady` with 1 ms added to each sync of the voters and notaries | 2218b159 | a receipt, p50 / p99 | 22.3 / 37.3, 22.1 / 36.6, 22.8 / 38.1 |
| `weak-learner`: `steady` while one learner's host withholds a quarter of its time | 2218b159 | staleness, p99 | 168, 162, 226 |
| `blackouts`, cut to 107 s at 2,000/s: 51 power cuts of all voters and notaries, of 0.5 s each | f6ad2e85 | the gap in receipts | 2.9 to 4.1 s. Every receipt held, and no operator was needed |

**Staleness** is how long after its receipt a learner shows an entry.

### Beside the peers

These figures are of bae9245d, a step towards f68490b8 that is not in the history.

    go run -C bench . -work /dev/shm -patience 8s -systems tally,etcd,dragonboat -cores 5 -length 10s -measures steady
    go run -C bench . -work /dev/shm -patience 8s -systems tally,dragonboat -cores 8 -clients 3 -hold 6s -measures peak -rate 250000
    go run -C bench . -work /dev/shm -patience 8s -systems tally,dragonboat -cores 8 -clients 3 -hold 5s -measures flood -rate 600000

The systems took turns on one VM, on real packets, with processors set apart for each node and data in memory. The loads were short.
**The host was busy in all but the last two floods, and on a busy host Tally is slower than its peers.**

| | Tally | etcd 3.7.5 | Dragonboat 4 |
|---|---|---|---|
| p50 | 31.3, 31.2, 25.8 | 27.9, 27.8, 27.5 | 27.5, 27.5, 27.4 |
| p99 | 70.6, 102, 52.1 | 40.6, 40.4, 39.2 | 38.8, 39.0, 38.6 |
| CPU seconds | 80, 79, 83 | 54, 53, 54 | 46, 45, 45 |
| p99 at 250,000/s | 13% not saved, 69.3, 77.3 | not run | 45.5, 43.1, 41.7 |
| thousands saved a second, of 600 offered | 433, 406, 450 | not run | 514, 578, 598 |
