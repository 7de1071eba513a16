# Where the main job's time goes, at full size

## The question
Where does a receipt's time go with 400 learners and a voter failing, and why are the last learners last? One machine cannot tell: 400 learners need about 360 cores at 40,000 commands/s,
and on one host a notary is a loopback call away. The smallest cluster that can tell has a machine for each node. A run with eight learners on the same voters comes first, to show what the other 392 cost.

## The runs
Commit 43d5c995 played `kestrel.json` with `--direct`, once at each size: 40,000 commands/s of 1 KB for 100 s. All learners are held back at 20 s and at 60 s, voter b is replaced at 20.3 s, and voter a is restored from a backup at 61.5 s.
The VMs came as they were, with data on disk: four voters' machines and six clients' of 8 cores, and three notaries' and the learners' of 2. Their network made round trips of 12, 22 and 28 ms between regions, 10 ms to and between learners, and 2 ms within a region.
It carries packets in tunnels on the machines' own processors. Each machine read its kernel's counters once a second. The reports are `pool/kestrel-merged-*`.

**Neither run was judged whole, and both miss every target by far.** With 400 learners no machine could read the log back in the 60 s that we left, and with eight only the clients' machines could. The cases that were judged showed no wrong answer.

| | limit | 8 learners | 400 learners |
|---|---|---|---|
| **A receipt:** typical; the slowest 1% | 16 ms; 32 ms | 76 ms; 451 ms | 172 ms; **19,100 ms** |
| Commands refused; the longest gap | 0; about 50 ms | 0; 218 ms | 3,058; **18,209 ms** |
| The bare round trip a-c under that load, p99 | 22 ms | 116 ms | 90 ms |
| **First release:** half, 90% and the last of the learners show all that was saved by then | 1 s | 5.0, 28, 28 s | 6.4, 30, 102 s |
| **Second release:** the same | 1 s | 3.3 s, and one never | 23, 70 s, and 21 never |
| The median learner's lag at 10, 19, 40, 58 and 99 s | 0.05 s | 0.2, 0.1, 1.0, 0.2, 0.2 s | **0.6, 7, 12, 20, 32 s** |
| Learners that had not reached the end a minute after the load | 0 | 1 | 48 |
| The swap lands | 0.1 s | 0.5 s | 0.9 s |
| The restored voter votes, from its start | 1 s | 9.4 s | 11 s |

**How the limits are counted.** A receipt needs one round trip to the nearest other voter, one sync (1 ms here) and one call to a notary with its sync (3 ms). That is 16 ms in regions a and b, 26 in c, and 32 while a is away.
A released learner lacks 52,000 entries, or 55 MB. Verifying and applying takes about 4 µs an entry, so the link sets the limit: a learner here can receive 100 MB/s, and the log goes on at 42.
The restored voter lacks about 650,000 entries, which it could take from several sources and apply on all its cores. The other limits are a few round trips.

## What the machines did
With 400 learners, as percent of each machine's processor time. "Kernel" is mostly the network, and "withheld" is what the host kept. The tunnels take 9 to 13 points of the first two columns.

| machines | computing | kernel | waiting for disk | withheld | idle | MB/s in, out, to disk |
|---|---|---|---|---|---|---|
| The first 90% of learners, from the first release until the last of those had caught up | 31 | 31 | 1 | 9 | 27 | 36, 41, 49 |
| The first half, until the last of those had | 26 | 26 | 1 | 8 | 40 | 30, 35, 33 |
| The last 10%, in the time of the first row | 28 | 32 | 0 | **33** | 7 | **73**, 24, **16** |
| Voter a, which led at first (5 to 100 s, as are the next) | 22 | 28 | 4 | 13 | 33 | 58, 74, 180 |
| Voter c | 21 | 26 | 2 | 3 | 48 | 48, 100, 112 |
| The spare that took seat b | 9 | 12 | 2 | **64** | 13 | 46, 3, 47 |
| Notaries | 2 | 7 | 1 | 16 | 74 | 0, 0, 1 |

What a command waited for at voter a, as means in ms:

| learners | admission | batching | its cut | sync | notary | agreement | applying and reply | in all |
|---|---|---|---|---|---|---|---|---|
| 8 | 3 | 2 | 16 | 2 | 12 | 16 | 4 | 54 |
| 400 | 81 | 3 | 38 | 5 | 17 | 41 | 11 | 194 |

## Why the last were last

| the share of its time that a learner's host withheld | learners | median time after the first release | never reached the end | MB/s in | MB/s to disk |
|---|---|---|---|---|---|
| under 5% | 116 | 5.9 s | 0 | 35 | 44 |
| 5 to 15% | 179 | 6.4 s | 4 | 38 | 44 |
| 15 to 30% | 79 | 8.0 s | 23 | 50 | 38 |
| over 30% | 26 | 62 s | 21 | 68 | 22 |

- **The slowest receipts waited for a quorum, because of a slower machine and then a fault.** The spare's host withheld two thirds of its time. It was level when it got its seat, and fell behind within seconds, since it applied only 35,000 to 45,000 entries a second.
  So a and c carried the log alone. When a was stopped for its restore, nothing was saved until the spare had caught up, 18 s later.
- **The typical receipt waited for steps in series,** on voters that were a third to a half idle. The notary's stage alone is 12 to 17 ms where its parts take 3, and the stage `cut` holds a second sync and call.
- **Most learners waited for others.** The quickest tenth lagged nearly as much as the median (11.6 and 11.9 s at 40 s), with calm hosts and idle time, and received less than the log's 42 MB/s. The lag began before any fault, and eight learners did not have it.
  So the feed as a whole ran slower than the log. We infer that weak relays set the pace of the stripes below them. That was not traced.
- **The last learners were slower machines, and then did more work.** They received twice what the others did, and stored half as much, so most of what they fetched was thrown away. With eight learners, one did the same: it took in 77 MB/s, and its verified size stood still from 53 s on.

## What follows from it
1. Learners mostly wait, so change how they coordinate first: a slow relay must lose its children before they lag, and a slow learner must fetch no more than it can apply.
2. Learners are also too busy. Tally took 0.75 of a core on each, where the work needs 0.16, so a host that withholds a fifth leaves no room to catch up.
3. Voters wait, so take steps out of the series. Half of their busy time is in the kernel, for 30,000 to 40,000 packets a second.
4. A voter that lags is no part of a quorum. It should be able to vote before it has applied, and `tally replace` should not seat a spare that only just keeps up.
5. The lab must judge a run whose learners lag. Here its report also said that seat a kept its generation, only because it had not read the log that far. The voters' logs show the new epoch.

## Wrong guesses
We expected the herd's release to be the hard moment, and 400 learners to behave like eight with a longer tail. They were seconds behind before the first hold.
