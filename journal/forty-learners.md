# Forty learners on separate machines

## The questions
1. Do learners of two cores keep up at 40,000 commands/s, and do weak hosts still slow the others? [The last run](where-the-time-goes.md) failed at 400, and the feed has changed since.
   One machine cannot tell: forty learners need more cores than it has, and its packets cost no tunnel. Forty is the least that gives each of the twenty stripes a relay with a relay below it.
2. Which is the better default between voters on links without loss, UDP or TCP? Single runs have disagreed, and the cost of a packet on these machines is what decides it.
3. What do tickets and the overlapping calls gain where a notary is a machine away?

The VMs came as they were, with data on disk: 8 cores for a voter, 6 for each of three clients' machines, and 2 for a notary or a learner. Their network is that of the last run.

## The learners
`kestrel.json` ran twice with 40 learners and 4,000 reads a second, each time on fresh machines. The reports are `pool/kestrel-40-learners-*`. **Both runs missed the targets.** No case that was judged showed a wrong answer.

| | 5f927bcc | c4cc2f44 |
|---|---|---|
| Learners that never drew level | 11 | **0** |
| The median learner is current after the first release; the last | 89 s; never | 6.7 s; 95 s |
| The median learner's lag at 18, 36 and 54 s | 0.1, 0.9, 4.8 s | 0.08, 0.13, 0.08 s |
| Staleness p99 | 7.9 s | 9.4 s |
| MB/s in and to disk, where the host withheld 15 to 30% | 93, 32 | 44, 53 |
| A learner's cores | 0.81 | 0.66 |
| The most that a host withheld from a voter | 24% | **67%** |
| The worst bare round trip between voters, p99 | 66 ms | 229 ms |
| Receipts: p50; p99 | 64; 252 ms | 133 ms; over 1% refused |
| Commands refused; the longest gap | 0; 100 ms | **62,570; 15 s** |

The first run showed that a slow learner still threw away two thirds of what it fetched, though the simulation had passed. Its ranges overlapped, and they now end exactly. In the second, no learner took in much more than the log.

The second run met a voter that could not keep up at all: c's host withheld two thirds of its time, and its commands took seconds.
`tally replace` did not swap b, so the lab failed the run for not showing its case. We infer that the command held back because c was too far behind to carry the log with a; the lab does not print the reason.
When a was then stopped for its restore, the log stood for 15 s. That is two voters out at once, but [voting before applying](voting-before-applying.md) was meant for it, and does not help a voter that has also missed messages.

## Where the time goes now
Means in ms at voter a, in the first run of 40 and in a calm stretch with eight learners, beside [the earlier run](where-the-time-goes.md) with eight. The limit is one round trip, one sync and one call of the notary.

| | admission | batching | its cut | sync | notary | agreement | applying and reply | in all |
|---|---|---|---|---|---|---|---|---|
| limit | 0 | 0.5 | 2 | 1 | 3 | 12, which hides the sync and the call | 0.5 | 19 |
| 43d5c995, `kestrel`, 8 learners | 3 | 2 | 16 | 2 | 12 | 16 | 4 | 54 |
| 5f927bcc, `kestrel`, 40 learners | 1 | 2 | 24 | 3 | 9 | 15 | 5 | 58 |
| 5f927bcc, `steady`, 8 learners | 0 | 2 | 4 | 2 | 4 | 21 | 2 | 34 |

Voters were a third to a half idle, and spent more time in the kernel than in computing, on 25,000 to 45,000 packets a second each way. Their hosts withheld up to 45%.
Learners were 60 to 75% busy, half of it in the kernel, where a byte in or out costs more than verifying it.

## Tickets, and UDP against TCP
`steady.json` ran for 20 s with eight learners, nine times in turn on the same machines. A cell has p50 / p99 in ms, and the most that was withheld from a voter.

| round | 83f0b0b3, before tickets | 5f927bcc | that over TCP alone |
|---|---|---|---|
| 1 | 75 / 189, 39% | 61 / 152, 33% | 79 / 312, 35% |
| 2 | 104 / 316, 33% | 49 / 191, 32% | 43 / 84, 25% |
| 3 | 76 / 167, 20% | 64 / 230, 34% | 61 / 269, 45% |

The newer build had the lower median in each round, and the notary's stage fell from 7 to 20 ms to 2 to 10. The p99 followed the hosts, whose worst bare round trip had a p99 of 42 to 117 ms.
**The series ranks neither transport,** so UDP stays the default, for its sake under loss. TCP sent about a quarter fewer packets.

## What follows from it
1. A voter on a starved host is the largest risk on these machines. It should stay within reach of the quorum, and its clients should leave it.
2. Learners keep up, but have little room: catching up 50,000 entries takes 7 s, where the link allows about 1.
3. Most of a voter's packets are its clients' requests, replies and their acknowledgements.
