# Judging a run

## The problem

The checks must hold every answer against a reference ledger at the answer's index. Receipts alone cannot build
that ledger: a command whose receipt was lost may still be in the log. The longest run has 36 million commands,
and on a pool of VMs a learner's machine may hand in only 50 KB, though it makes about 10,000 reads.

## Where the reference log comes from

| option | verdict |
|---|---|
| Rebuild the log from receipts and the seed | Only reasoned about. It has holes after any lost receipt, and cannot see a second copy of an id, which is what P7 is about. |
| Follow a learner's tail during the run | Only reasoned about. It loads one learner while that is being timed, and shows what was there before a power cut rather than after. |
| Read the log back once the faults are healed | Built. One pass, and nothing is kept but the ledger. Each machine does it for itself, so a learner's part is its counts, a few roots and its progress. |

The price is time after the load, and that nothing is reported until the end.

## Reading 36 million commands back

The first 15-minute run had no verdict five minutes after its load. One stream was served from the archive on one core, and for each MiB of it the
node fetched and hashed the rest of a 4 MiB pack. Twelve stretches are now read side by side and judged in order, and the archive is read 1,024 entries at a time.
Judging then took 8.2 s for 1.8 million commands, 5.3 of them in the one goroutine that runs the reference ledger, much of it on cache misses. With the leaves hashed by
the readers and histories kept in rings, the whole run takes 100 s. Splitting the log among judges was not tried: each needs the ledger as the one before leaves it.

## Keeping the record small

A command's id carries its number, masked so that it looks random to the cluster. The record is then one array with
no pointers and no table of ids. Latencies are kept as sparse histograms for each 20 ms, because the clients' machine
does not know when a fault fired on another. HdrHistogram was not used: a long run has 45,000 of them, and it has
no place for a command that never finished.

## Does the generator distort the figures?

`go test ./internal/lab/load -run '^$' -bench Generator` offers five seconds of load to a system that answers at
once. On a 32-core VM, one run each:

| offered | p50 | p99 | p99.9 |
|---|---|---|---|
| 40,000/s | 0.06 ms | 0.13 ms | 0.36 ms |
| 400,000/s | 0.06 ms | 0.26 ms | 2.1 ms |

It sleeps in `select(2)`, since an idle Go process wakes from its own timers up to a millisecond late. With 300 real
clients and the network's relays in the same process the lag is larger: p99 was 0.5 to 4.3 ms at 40,000/s on a
quiet VM. So every report gives it as `send_lag_ms`. It is counted in the latency, never taken out.

As a cross-check, a separate tool with its own generator and delay proxy gave etcd p50 34.4 ms and 14.7 CPU s per
100,000 commands. The lab's gave 34.1 ms and 13.3 s in the same minute.
