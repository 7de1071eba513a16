# Kestrel on VMs as they came, beside the last release

**Problem.** The run at 326 learners had a receipts' p99 of 160 ms, and no run of the last release beside it. So nobody knew how much was Tally's and how much the machines'.

**Method.** `kestrel.json` with `--direct`, on two sets of VMs, with none picked or replaced. Learners had 3 cores. Voters had 6 in the first set and 8 in the second.
The hosts' network made the delays, with large packets. 536a348 ran through its own lab, whose proxy is an extra cost to it, and whose staleness is not corrected for clocks.
Each row is one run, in the order played. The reports are `paced-*` in [pool/](pool). Times are in ms unless stated.

| set | build | learners | p50 / p99 | not saved | p99 after each release | staleness p99 | last learner current, s | the worst bare p99 between voters |
|---|---|---|---|---|---|---|---|---|
| 1 | 318f2aa | 8 | 31 / 111 | 0 | 51, 102 | 99 | 11.3, 1.7 | 37 |
| 1 | 536a348 | 8 | 26 / 184 | 0 | 46, 40 | 639 | 7.5, 5.6 | |
| 1 | 54a8a17 | 400 | lost | lost | lost | lost | lost | 84 |
| 2 | 4ae0428 | 43 | 36 / 1,090 | 0.4% | 97, 518 | 163 | 5.0, 4.7 | 97 |
| 2 | 4ae0428, 30 s, one hold, learners capped at 500 Mbit/s | 43 | 27 / 106 | 0 | 40 | 147 | 5.9 | 92 |
| 2 | 536a348 | 43 | 677 / never | 4.5% | never | 11,700 | 105, 65 | |
| 2 | 4ae0428 | 43 | 89 / never | 4.0% | 126, 193 | 215 | 4.4, 5.7 | 146 |

No check found a wrong answer. Two runs were not judged whole, both by our own mistakes:

- **At 400 learners the clients' records were lost.** They were too large for one collective copy, and the machines were released before anyone noticed. There was no budget for a second run.
  So there is no latency or staleness, and P1, P6 and P7 were not judged. Collect the clients' machines on their own, and judge before releasing anything.
- **The first run with 43 learners could not read its log back** past index 3,858,217, since we had cut `--linger` to 25 s. The last row repeats it with 70 s, and every check held.

## What the learners' and voters' records show at 400
- Every check of the learners held, over 3.2 million reads. 25 reads got no answer.
- The log reached index 4,004,000 as the load ended, and every learner had that entry within half a second. So the 4 million commands were nearly all saved, in time.
- Outside the two herds, a learner was at most about 170 ms behind the median one at p99. One machine's clock was misjudged by 370 ms.
- The median learner took 0.92 core and 1.1 GB. The busiest sent 5.6 GB, about 1.35 times the log, with two catch-ups.
- Voters a and c took 204 and 231 CPU seconds and sent 6.6 and 7.6 GB. On the same machines with 8 learners it was 211 and 173, and 6.0 and 6.4. Voter c led after a's restore.
  The leader of the first minute, a, is no busier with 50 times the learners. That does not settle the old question at 1,000 machines.

## What follows
- **The target of 50 ms is missed on such machines, by both builds.** In set 2 a bare echo between voters took up to twice or three times that at p99 while the load ran.
  Tally's own traffic shares those tunnels, so the probe does not clear Tally of it.
- **On poor links the new build degrades, where the old one collapses:** a longest gap of 89 and 276 ms, against 19 s. On the better set the old build had the lower median.
- **The bad seconds come when one path must carry everything.** In the first run of set 2, p99 was mostly 40 to 130 until voter a was restored. The other two were joined by the worst path,
  and a needed 28 s to catch up. In the second, it was bad for the 23 s that the swap took, and through the backup.
- **A backup on a voter hurts.** In set 1 it took 33 s, and moved the median from 21 to 35. The last release's took 22 s and moved nothing. On one machine we could not reproduce it. We have no fix.
- **The first herd's 11 s** was a newly seated sealer that took its usual latency to be zero, and so kept its backlog at the lowest rate. With that mended it took 4.4 and 5.0 s, on other machines.

Next we would try the voters' links on TCP on such a path, to see whether parity's extra quarter of bytes costs more there than it gains.
