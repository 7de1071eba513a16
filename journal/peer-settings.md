# The peers' settings

A comparison is worth little if the peers are badly set up, so their settings were searched, in short single runs of
`go run -C bench . -measures peak -rate R -hold 7s -runs 1 -batch D` with the other settings changed in the source.
The lowest p99 won.

## Batches, at 40,000 commands/s

Runs of 8 s on a 32-core VM with a load average of 4 to 14; repeats of one setting differed by up to 2 ms.
etcd's clients still wrote through their own region's node.

| peer | setting | p50, ms | p99, ms | CPU s per 100,000 |
|---|---|---|---|---|
| etcd 3.7.5, 1 ms batches | backend commit every 2 ms | 33.8 | 47.1 | 14.6 |
| | 5 ms | 33.4 | 47.5 | 14.9 |
| | **10 ms** | 32.9 | 46.2 | 14.0 |
| | 25 ms | 34.9 | 53.1 | 13.0 |
| | 100 ms (its default) | 34.0 | 58.0 | 13.6 |
| etcd 3.7.5, commit every 25 ms | 2 ms batches | 33.8 | 52.3 | 12.1 |
| | 4 ms batches | 35.5 | 66.3 | 11.4 |
| etcd 3.4.16 from conda-forge | 1 ms batches, commit every 10 ms | 33.6 | 65.4 | 14.5 |
| NATS JetStream 2.15.3 | 2 ms batches | 40.9 | 84.5 | 7.2 |
| | 4 ms | 34.9 | 71.0 | 6.7 |
| | **5 ms** | 34.3 | 55.0 | 6.3 |
| | 7 ms | 35.8 | 55.6 | 5.9 |
| | 10 ms | 37.7 | 59.8 | 5.2 |
| hashicorp/raft 1.8.0 | 1 ms batches | 32.6 | 50.4 | 5.9 |
| | 3 ms | 32.3 | 46.6 | 5.8 |
| | 5 ms | 32.2 | 45.3 | 5.9 |

hashicorp/raft uses 4 ms, between its two best. conda-forge's etcd is old and slower, so the benchmark builds etcd
from its Go module, and needs nothing but Go.

## Routes, pipelines and higher rates

The first table of results gave etcd a highest rate of 40,000, though its nodes were far from busy. So the settings were
searched again at higher rates, on a VM of their own. Each cell is p50 / p99 in ms.

| etcd: route, batch, backend commit | 40,000/s | 80,000/s | 120,000/s |
|---|---|---|---|
| own region's node, 1 ms, 10 ms | 38.4 / 153 | 52.6 / 476 | |
| **leader, 1 ms, 10 ms** | 31.0 / 44.5 | 31.5 / 46.1 | |
| leader, 2 ms, 10 ms | | 33.5 / 62.7 | |
| leader, 1 ms, 2 ms | | 32.4 / 50.4 | |
| leader, 1 ms, 5 ms | | 31.7 / 49.9 | 35.4 / 111 |
| leader, 1 ms, 25 ms | | 31.3 / 47.0 | |
| leader, 0.5 ms, 5 ms | 31.0 / 49.2 | | |

The 153 was that VM's first run; the same setting had given 46 before. etcd's clients now go to the leader.

| NATS JetStream: route, batch | 20,000/s | 40,000/s | 80,000/s |
|---|---|---|---|
| **own region's node, 5 ms** | | 32.9 / 49.9 | 36.1 / 60.2 |
| own region's node, 3 ms | 31.7 / 52.6 | 33.0 / 63.9 | 41.8 / 75.2 |
| own region's node, 2 ms | | 35.3 / 68.8 | |
| leader, 5 ms | | 32.6 / 52.8 | |
| leader, 4 ms | | 31.7 / 53.3 | |

| hashicorp/raft: batch, requests in flight, segment | 40,000/s | 140,000/s | 200,000/s |
|---|---|---|---|
| **4 ms, 10, 64 MiB** | 30.6 / 44.3 | 33.1 / 47.9 | |
| 2 ms, 130, 64 MiB | 95.4 / 124 | 146 / 177 | 112 / 177 |
| 1 ms, 130, 64 MiB | 127 / 152 | 167 / 313 | |
| 1 ms, 130, 512 MiB | 125 / 145 | 138 / 195 | 136 / 188 |

The guess was that a deeper pipeline would let hashicorp/raft use shorter batches and save 2 or 3 ms. It tripled the
latency. The likely cause is that a follower syncs each request by itself, so requests queue where a short pipeline would have merged them.

A further search (NATS at 6 and 7 ms, hashicorp/raft with 6 and 16 in flight) fell on a VM whose speed changed from
minute to minute, and decided nothing: there hashicorp/raft in one setting had a p99 of 174 at 120,000/s and then 51.1 at 140,000.
That is why the systems take turns, and why a rate found on one VM is only a guide to another.

## Faults of our own clients

The first client cancelled an attempt after 3 s and sent the batch again. With the leader slowed by 500 ms,
hashicorp/raft then showed a gap of 7.3 s in which nothing counted as saved. An overtaken attempt now still counts
if it succeeds.

The first client that sent etcd's puts to the leader moved to the next node after one answer slower than 200 ms, and never
came back. That is the likely reason why region c had a p99 of 67.6 ms in one steady trial, against 46.6 and 47.6 in the others, and why
80,000/s failed three times (54.1, 56.5 and 67.0), twice after a first second with a p99 over 200. The clients now follow the leader.

The trials that were to replace etcd's, and to settle the highest rates, fell on a VM that its host kept waiting for 29 to 343 CPU seconds
in five of six pairs of trials. In the sixth, hashicorp/raft stalled at 100,000/s (p99 626), though it had run 120,000/s at 48 to 52 on another VM.
They are in `journal/comparison/trials.csv` at 536a348, as comments. Counting them would have flattered Tally, so the table keeps the earlier trials.

## What is not equal

Tally's sockets use CUBIC where the host's default is BBR, and so do the lab's and the benchmark's. The sockets
that the peers' nodes open keep the host's default, which was BBR: the kernel refused CUBIC as the default of a network namespace.
BBR's sign is a stall of 200 ms every 10 s. In the three steady trials of hashicorp/raft no second had a p99 over 47 ms.

## On real packets
The peers now run on the packet network, as Tally does, with no proxy. Dragonboat joined them: one shard, the Tan log, and etcd's election timing.
Each gets the better TCP for the case, CUBIC without loss and BBR with it.

**Why two libraries both showed a p99 near 70 ms at 150,000/s.** It was the benchmark. On a quiet VM, in memory, hashicorp/raft had a p99 of 82, 90 and 78 ms,
with a p50 of 31, in every second alike, and a longest gap of 56 to 59 ms. So it was not BBR, our first guess, whose stall comes every ten seconds.
Both libraries set 64 MiB aside for each new log file. A disk does that by bookkeeping, but tmpfs clears the pages: `fallocate -l 64M` took 38 ms.
At 150 MB/s that is a stall of the whole log every 0.43 s, or 9% of the time. In memory, raft-wal now gets files of 4 MiB, and Tan sets nothing aside.

**The default TCP buffers were a second fault.** hashicorp/raft saved 144,000 to 153,000/s when offered 220,000, which is what 4 MiB of send buffer
carries over these round trips. The peers' hosts now allow 64 MiB, and skip slow start after an idle spell.
With an election timeout of 300 ms and those buffers, Dragonboat collapsed at 150,000/s in three runs of three.
