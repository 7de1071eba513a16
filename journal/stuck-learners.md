# Three learners of 400 that stopped for good

The first run of `kestrel` with 400 learners on separate VMs, at b8e93c0a, left three at 527,661, 671,792 and 970,049 entries of four million.

## Stuck, not slow
Their hosts withheld 43 to 65% of the CPU, so they were 2 to 7 s behind before the hold and the swap at 20 s. They last moved at about 24, 25 and 37 s, and then not by one entry for over 90 s.
They went on answering reads, and two sent 4.7 and 5.1 GB to their children, nearly as much as any. No other learner with a record stood still for more than 7.5 s. The three kept no logs.

## The cause
Ranges that have come, and wait for the log, count against a learner's window. So that they cannot fill it for good, the gap at the very end of the log was fetched regardless.
But a stretch of over a megabyte between two certificates is sealed as several blocks, and only the last can be applied. With an earlier one at the log's end, the gap began *after* that block, and was not exempt.
If the gap then opened late, as a range ran out or a retired sealer's block was dropped, and the window had shrunk below what waited, nothing was ever asked for again. A window grows only as ranges arrive.
The fourth release has the same rule. The simulation missed it, since every block there had a certificate.

Now the first gap is exempt as long as only blocks lie before it. That is still one range at a time.

| not taken | why |
|---|---|
| Tell the policy which blocks have a certificate | That is known only once a block is rebuilt, and would save one early range. |
| Drop all ranges when the log has stood for some seconds | It hides such faults, and has a slow learner fetch everything twice. |

We first suspected the proofs across the swap, and slow dials. But one of the three had passed the swap.

**That this stopped those three is inferred.** In a simulated slow learner the old rule stopped 1 seed of 100, and the new one none of 2,000.
Five runs of the old build with 8 to 24 processes, about half of them paused for most of the time, across a swap, stopped none for good.
The harshest had links of 200 Mbit/s and five cores in all. It did show overfull windows behind blocks, and its herd was current 52 s after the load.
With the new rule that took 30 s. These are single runs on a host with a load of about 200, so they show no gain.

## Seventeen machines with no record
They were killed while judging, 68 s after the load. Each learner's machine waits for its learner to catch up, and then replays the whole log, which took the other 383 from 25 to 65 s.
Nine of the 17 had over a third of their CPU withheld. The one whose log was kept was fed until the voters ended. Whether any of the other 16 was stuck too is not known.

A machine now cuts its checks short 2 s before its linger ends, and writes its record with a violation that says so. The report names the learners that lagged most.
Staleness had shown a worst case of 8 s, since it leaves out a held learner until it is current again.
