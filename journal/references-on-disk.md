# Old references on the voters' disks

## The problem

At 40,000 a second the ledger remembered a reference for seven minutes ([K15](bugs/K15.md)). After that a repeat was `too_old`, and so was every new payment of the same date.
A day at that rate is 3.5 billion references, or 160 GB of memory on each of hundreds of nodes. [The manual](../docs/references.md) has what was built.

## Who looks a reference up

| Option | Why it lost |
|---|---|
| Every node, from its own disk, while applying | Each learner would need 130 GB of disk and the filters, and a slow read would stop its log. |
| The voter refuses a repeat by itself | The answer would have no receipt, and a line of a batch must take its turn even when it is a duplicate. |
| The voter logs only the rows that it finds, and how many runs it searched (a prototype did) | Absence is then implied by silence. A batch made before the upgrade, a kind of command that the voter does not know to need a key, or a flipped bit in a key, would all be read as "not seen". |
| **The voter logs the prefixes that it searched for, too** | It costs 8 bytes a reference in the log, and an entry a batch. |

With the last, a search is a true statement about files that never change, whoever logged it and whatever follows it. So the ledger alone owns the invariant, in one function, `sees`.
Every mistake in the voters' plumbing ends in `too_old`. One did, as told below. Only a false statement can book twice, and the other voters and the audit check exactly that, without parsing a command.

A search is defined by prefixes and gives every row with one. Had it said "these keys are absent" by 8 bytes, an honest search would have been refuted about once a day at the default bound.

## How a copy is proved whole

| Option | Why it lost |
|---|---|
| The ledger sums a hash of each row | No entries are needed, and merged runs can be checked. But every node and the archive has the secret, with which such a sum can be forged. And nothing would show that anybody had written a run before it left memory. |
| Voters log the roots of merged runs | The archive would take each row three times. A voter that lags, or an old backup, would want files that the others have merged away. |
| **Voters log the root of each run, and files are never merged** | The filters take 3.4 bytes a reference, where the prototype's took 2.2. |

That made recovery one case: a file is missing. A restart, a wipe, a restore, a swap, a successor and a flipped bit have no code of their own.

Without merging there are 1,716 runs, and a Bloom filter for each would cost as many probes. So the filter in memory is shared by up to 64 runs, and each of its 3-byte cells also names its run.
It is built from 5 bytes of each key that the files carry under their roots, so merging filters and starting up are the same code. Each row is written once.

Pebble was measured in the prototype only, at five times the CPU for an insert and a look-up. Its files also differ between voters, so no root in the state could prove a copy.

## No gap

A batch can be on its way while a run that its search did not cover leaves memory. The ledger then refuses, which is safe, but uses up the ids. So the cut skips such a batch.

The core knows nothing of the ledger, so the search carries its own expiry. An index was the first idea: a run cannot fill before so many further entries. With the small runs that tests need,
a large batch would then never pass. So it is a log time, and a run stays for 5 s after the second claim. A claim carries its seat's log time, because the last entry's time is old in an idle log.

## What stayed

Generations for all references, as in the prototype, would have let one flood push a quiet owner's references out after 25 hours. So the window of [references](references.md) is unchanged,
and a block that it would have forgotten goes to a run. Floors, the queue for dates ahead, and the state of version 3 needed no conversion. An owner that never fills its share needs no search, and is served by a wiped voter too.

The price is that the window is a quarter of its old size, and so is the share that no flood can take. Undated references stay in memory, since runs are forgotten whole.

A return's total changes, and a run cannot. So a return brings its payment back into the window, and both leave again together. That needs two rules. A name's block may not be forgotten while the name has older ones in runs,
and the ledger ignores a found row of a run that it has since forgotten. The random test missed the removal of the first, so that has a test of its own.

## What went wrong

- **The search was at first not part of the state,** and was dropped at each checkpoint so that a node which starts from a snapshot would agree. I had reasoned that nothing stands between a search and its commands.
  A voter's own entries share its batches, and the checker found two payments refused right after a checkpoint. The search now has a table.
- **A voter decided by its wall clock whether it was replaying,** and so must write a run before going on. A test with a log from the future showed that a slow clock would skip them all. It now asks only whether its writer has that run.
- **A learner that reached no voter answered `unknown`,** as for a forgotten reference. A client takes that as final, so it is now "unavailable".

## Figures

All are from three cores of a 32-core VM with a load of 70 to 130, and with files in memory. Each is one run unless three are given.

| | |
|---|---|
| A node's memory for dated references at the default bounds (`BenchmarkRuns`) | 375 MB, against 786 under version 3 |
| Applying a referenced transfer there, in two runs side by side. Version 4 also notes the payment and extends its owners' chains. | 8.3 and 5.0 µs, against 3.4 and 3.2 |
| A voter's memory for each of 166 million (`BenchmarkSearch -runs 79`) | 3.41 bytes |
| Sorting, writing, checking and indexing one, with all merges | 0.53 µs |
| From a start to searching those, on one core | 5.2 s |
| A search for 8 new references in them, which asks 7 filters | 45 µs, and 138 at p99 |
| The same in 15 million, which is 4 filters | 9.6, 12.1 and 9.9 µs |
| That, once `bytes.IndexByte` scanned a bucket, timed in turn | 6.8, 6.6 and 7.9 µs |

In a profile of `scenarios/references.json` on that host, a voter's own searches took 1.5% of its CPU, and moving blocks from the window to runs 2.6%. The host could save only 21,000 commands a second then,
so the run says nothing of latency. None of its 400,000 payments was `too_old`. No cluster has yet held 300 million references, and no search has been timed on a real disk.

Once the search had its table, the checker ran ten schedules of the kind that uses runs. Seven passed, four of them through a successor. In the two of those that were counted, searches found 1,547 and 1,651 rows on disk.
Three ended before they could be judged, with the checker starved: one on a retryable refusal, one on its last read from the archive, and one on a `tally resume` before its upgrade had finished. No cause was proved.
The one upgrade that passed found no row on disk, so only the ledger's own test takes references of version 3 there.

With a build that left the rows out of one search, both other voters refuted it, and nothing was booked twice. That voter's lane then stands until it is restarted.
It was given the lead once in the next 17 s, and lost it within 0.3 s.

## What is left

- That a reference is in no run is two voters' word to a reader. A proof would need a page of every run, which is the other price of not merging.
  At first a voter that lacked runs took one other's search, so the two that a client compared could both speak for one disk.
- A search waits for the disk while the batch is sealed, for 50 ms at most, and so do the plain commands of that batch.
- The second voter passes what it cannot check, or one wiped voter beside one that is down would stop all referenced payments.
- Each backup copies all runs, and nothing deletes forgotten ones from the archive.
