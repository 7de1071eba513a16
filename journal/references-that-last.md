# References that last: the runs are the spent set

One model made a design by reading the code, and another reviewed and built it. Figures are computed unless they are said to be measured. [The manual](../docs/references.md) has what users see.

## The problem

The aim was 40,000 referenced payments a second with 500 million stored: none refused, p99 within 2 ms of plain transfers, and under 4 bytes of a voter's memory each.

Two mechanisms remembered one fact. A reference that left the window went to [a run](references-on-disk.md), and also left a spent row in every node's memory, because runs were forgotten after 90 days or 3.6 billion rows.
The bound `dated` on those rows refused one owner as `full` after 33 million, which is 14 minutes ([K15](bugs/K15.md)). Undated references never left memory, and stopped at 17 million.

No design can tell every old text from a new one in bounded space. So something must grow, and the choice is what, and on which nodes.

## Options

| Option | Memory at 500 million | Reads a second | Writes | Verdict |
|---|---|---|---|---|
| Raise `dated` | 8 GB of rows and their index, on every node and in snapshots | 49 | 1.5 MB/s | No bound can pass 268 million, which is under two hours. |
| Make `dated=0` the default | 1.7 GB, and 12 at most | 49 | 1.5 MB/s | Bounded, but a text under a later date is paid again after 25 hours, and undated ones keep their wall. It stays as the operator's choice. |
| Forgotten runs become a second series, of spent keys | 1.7 GB | 49 | 2.2 MB/s | It saves half the disk and no memory. It needs second claims, searches and files, and answers `too_old` where it could say `duplicate`. |
| A Bloom filter of 16 bits for each run | 1.0 GB | 4,400 | 1.5 MB/s | 238 probes a reference, and both figures grow sevenfold in a day. |
| Merge the files, as an LSM tree does | 1.1 GB in the prototype | tens to hundreds | 6 MB/s | Roots change, so recovery is no longer one case. It [lost before](references-on-disk.md#how-a-copy-is-proved-whole), and its filters grow too. |
| One index on disk, and no filters | under 0.1 GB | 40,000 | up to 20 MB/s | Every referenced payment waits for a disk from the first day. |
| **Never forget a run** | 1.7 GB | 49 | 1.5 MB/s | Chosen. It adds no entry, file or protocol, and takes spent rows, floors, cuts and three bounds off the default path. |

## What was built

**A run is never forgotten, so nothing else need remember its references.** That holds from version 6 on, unless `dated` is 0 or the ledger is inside another machine.
Dated and undated references share a window of a million, and leave it only for room, and only for a run. Dropping the spent rows and the forgetting is not enough, though:

| Case | What would go wrong | The rule |
|---|---|---|
| Padded numbers | Only a spent row stopped a line whose other spelling was not searched for. But demanding a search for every spelling refuses honest lines, since a voter learns of a new length only with its next catalog. | An owner's row for a run has the lengths that it had used by then. A line needs a search for those of the runs that have left memory, which every voter knew before it could search them. |
| Returns | A payer could pull back a collected payment after years. | A table has each day's first entry, and a dated payment is returned for 90 to 91 days. |
| A reader with no search | An owner with only undated references would be told "not booked". | The answer is "unknown" wherever `sees` fails. |
| `references=N`, logged under version 5 | It would be read as leave to forget, with no spent row behind it. | It only narrows the window. |
| `dated=0` with undated rows in runs | No floor covers those. | Forgetting such a run marks its owners, whose unknown undated references are then `too_old`. |
| A row for each owner and run | 330 MB a day on every node, with 5,000 busy owners. | One row serves all runs with dates in the same hour, which makes 5 MB. |
| Over 16,384 owners | Each new block looked at all owners for the biggest, and nearly every reference would begin one. | A tree ranks them. |
| A full host | All three voters would run out together, and nobody could then log `dated=0`. | Filters stop at 60% of the memory, and new runs at the disk's last GiB. Only referenced commands then wait. |

`runs_outgrow_host` looks a week ahead at the faster pace of the last 2 and the last 32 runs, so a step in the load shows within two minutes. It comes a day ahead unless the load rises over sevenfold in that week, or the host never had room for a day.

**The price is a false search.** The spent row stopped one, and now only the other voters do, which pass what they cannot check. A double booking takes a fault that the checksums miss on one voter, while the voter that votes with it lacks the run or has a slow disk.
Voters are [already trusted](../docs/security.md) not to lie. They repeat such searches later, and raise `search_refuted`, and an audit finds every one.

## What the review changed

- **Undated blocks keep their own queue.** In one queue, `dated=0` would have forgotten them by age even in a small cluster, and barred its owners. Version 5's blocks also need no conversion.
- **No table of lengths,** since the owners' rows have room for them.
- **No age for the lines of versions 2 and 3.** The design feared that those would stop an equal salary for ever. But `tally bulk` waives all that came before its batch.
- **Rows by the hour, and not by 64 runs.** In a slow cluster 64 runs are months, and forgetting the first would have raised the floor over all of them.
- **Filters stay in Go's heap,** whose headroom is bounded already.

## Figures

Filling a cluster with 500 million takes an hour and 57 GB. So [a patch](references-that-last.measure.patch) starts a new ledger with 127 runs of random keys, which are 266 million rows and 10 GB, a full window, and an open run that 10 s of load seal.
The three voters share those files, on a real disk and dropped from its cache each second. They ask ten filters, as at 500 million, and the 128th run begins the largest merge. No stored reference is resent, and the logs are in memory.

These are single runs of 24 s at 40,000 a second, with 12 clients and a learner, on twelve cores of a busy VM that were 79 to 86% in use. They are only indications.

| | plain | referenced | plain, again | referenced, again |
|---|---|---|---|---|
| Time that the host withheld | 0% | 0% | 7% | 23% |
| Refused, of 959,051 | 0 | 0 | 0 | 227,223 |
| p50 and p99, in ms | 21 and 37 | 36 and 92 | 35 and 103 | 407 and none |
| A voter's CPU, in s | 45 | 54 | 45 | 47 |
| A voter's peak resident memory | 0.85 GB | 2.7 GB | 0.8 GB | 2.2 GB |

A further referenced run, with profiles and 14% withheld, began before its filters were built and had 23,366 refused.

- **The target for p99 is missed there.** The largest part is the wait to be applied, 46 ms at p99 against 3. In the profile the ledger takes about 8 µs a referenced entry on the one applying goroutine, and probes take 3.5 µs a reference. The merge takes a core for 5 s.
  The look-ups in memory are now fetched ahead by the search's prefixes, which the first pair lacks. That took `BenchmarkRuns` from 4.3 to 3.2 µs, in one run of each side by side. Decoding and the two hashes could leave that goroutine next.
- **Memory meets the target for each further reference, and not at its peak.** Filters take 3.41 bytes, as `BenchmarkSearch` measured with 166 million. The ledger itself takes 268 MB in `BenchmarkRuns`, against 375 before. Together that is 3.95 bytes at 500 million, which is extrapolated.
  The peak also holds a merge, a run that is being written and the collector's headroom. It was 5.3 to 7 bytes above plain transfers at 266 million, and would be 4.4 to 5.3 at 500 million.

## Tests

The checker's model forgets nothing under version 6, and its judge takes a text that is booked twice under any dates for a violation. Its clients resend references of every age, a fifth of them undated, and a quarter under another date or none.

| Schedule with runs, on two cores | Verdict |
|---|---|
| seed 7: a wipe, a swap and 13 damaged runs | Every check held. |
| seed 15: a swap, a successor and 10 damaged runs | Every check held. Searches found 5,943 rows on disk. |
| seed 39: from 8b2565ed, with a wipe, a successor and 11 damaged runs | Every check held. |
| seed 39 again, on a later build, and seed 2 | Not judged. The last reads of the whole log ran out of time, after the checker itself had been kept from running for 42 and 35 s. |
| seed 3 | Not judged. Its trap found a voter released beside a rotten entry of the log, whose cause was not found. |

No judged schedule with runs drew the restore of a single voter. `TestOldReferencesAreBookedOnceThroughLossAndDamage` has that.

Five faults were planted in the ledger's new rules. Two, both in the rows that serve several runs, passed every test, and `TestRunsThatLastedAreForgottenOneByOne` now finds them.

## What is left

- **Memory still grows,** by 12 GB a day at 40,000 a second, and the disk by 132. A voter with 64 GB lasts three days. The design's remedy is not built: beyond half the memory, the oldest filters would move to one index on disk,
  with pages of 4 KiB and cells of 24 bits of tag and 24 of run. Every reference would then cost a read, so it needs a local NVMe drive. It is derived from the files, whose six bytes of each key suffice for 90 days, so it needs no new version.
- A merge of 64 runs holds 0.46 GB twice. Filters in slices by key could be swapped in turn.
- Spent rows of version 5 stay in every node's memory, and so do refusals that are never retried, up to 131,072 an owner.
- `tally bounds dated=0` does not ask before it puts owners' undated references at stake.
- After weeks at full rate, refilling a voter and scrubbing take days. Such a cluster should date its references and set `dated=0`.
