# References that last: the runs are the spent set

**This is a design, and is not yet built.** A model made it by reading the code. Figures are computed unless they are said to be measured.

## The problem

The aim is 40,000 referenced payments a second with 500 million stored: none refused, p99 within 2 ms of plain transfers, and under 4 bytes of a voter's memory each.

Two mechanisms remember one fact. A reference that leaves the window goes to [a run](references-on-disk.md), and also leaves a spent row in every node's memory, because runs are forgotten after 90 days or 3.6 billion rows.
The bound `dated` on those rows refuses one owner as `full` after 33 million, which is 14 minutes. Undated references never leave memory, and stop at 17 million. And at 25 hours runs are forgotten, which raises floors.

No design can tell every old text from a new one in bounded space. So something must grow, and the choice is what, and on which nodes.

## The design

**A run is never forgotten, so nothing else need remember its references.** These rules hold for a ledger that has runs, from version 6 on, unless `dated` is 0.

1. Dated and undated references share the window's queue, and leave it only for room, and only for a run. No spent row is added, no floor rises, and no reference is `full`. The bounds `dated`, `undated` and `references` do not apply.
2. A text is booked once for good. A resend is `duplicate` or `reference_reused` at any age, with its first entry.
3. Age limits only what it limits today. After 90 days a dated payment cannot be returned, and a line that version 2 or 3 remembered by its contents stops no other. A table of each day's first index gives an entry's age. Older entries count as booked at the switch.
4. Every conclusion that a key is absent goes through `sees`.
5. Filters take at most half of a voter's memory. Beyond that the oldest move to one **cold index** on its disk. Like the filters, that is derived from the runs, and is in neither the state nor the protocol.

The only bound left is a voter's disk. `dated=0` keeps its released meaning, and is the one way to trade the promise for space: runs are then forgotten by age and by `references`, the date is part of a reference, and new undated ones stay in memory under `undated`.

## Roofline

A run has 2,097,152 rows, and fills in 52 s. A filter covers 1, 4, 16 or 64 runs. Its cell has 18 bits of tag and 6 of run, and a bucket has 32 cells, so one absent key in 8,192 costs a read in each filter.
Every voter searches for every reference, since it repeats the others' searches. The last column is a voter with 32 GB.

Measured once on one core of a busy Xeon VM at 2.8 GHz, with files in memory (`BenchmarkSearch -runs 31`, 65 million rows, 7 filters): 3.41 bytes a row, 0.28 µs a probe, 0.38 µs to store a row with all merges, and 26 ns a row to start.
Direct reads of 4 KiB from a fresh file of 256 MiB on its disk, one at a time, took 0.09 ms, 0.41 at p99 and 2.5 at p99.9. The host's cache may have served them.

| For each voter, at 40,000 a second | 500 million (3.5 hours) | a day | 90 days, all in filters | 90 days, 32 filters and the cold index |
|---|---|---|---|---|
| Runs | 238 | 1,648 | 148,000 | 148,000 |
| Filters to probe | 10 | 28 | 2,320 | up to 41, with the small ones |
| Cores for probes | 0.11 | 0.31 | 26 | 0.46 |
| Reads a second for new references | 49 | 137 | 11,300 | 40,200 |
| Filters' memory | 1.7 GB | 11.8 GB | 1,060 GB | 15 GB |
| Disk, at 38 bytes a row | 19 GB | 132 GB | 11.9 TB | 13.7 TB |
| Writes | 1.5 MB/s | 1.5 MB/s | 1.5 MB/s | 19 MB/s |
| Refilling a wiped voter at 50 MB/s | 6 minutes | 44 minutes | 2.7 days | 2.7 days |

- **Merges.** Files are written once. Filters are rebuilt three times from the keys' stubs, which reads 0.7 MB/s. The cold index has 6 bytes a row, and is rewritten each 30 hours.
- **Latency.** At 500 million a batch of 8 takes 23 µs to search, and 1% of batches wait for a read, at the sealer and at the second voter. That adds about 0.2 ms at p99, and under 1 ms on slow reads.
  With the cold index every batch waits twice for the slowest of 8 reads, so p99 follows the disk's p99.94. This VM's disk would miss the 2 ms then. It takes a local NVMe drive, or more memory.
- **The log** carries 8 bytes a reference, which is 0.8% of 1 KB commands. The runs are 3.8% of what the archive takes.
- **Learners and snapshots** carry the window and up to two runs, and no filter. They grow by 256 bytes a run, and by 40 bytes an owner for each 64 runs: 6 MB a day with 5,000 busy owners. Today's row for each owner and run would make that 330 MB.
- **Four bytes is tight.** Filters of 1.69 GB and today's 375 MB of rows make 4.13 bytes each. A window of one million makes 3.84. A merge holds 0.46 GB twice, and the collector's headroom counts the filters too, so step 6 is needed.

## Options

| Option | Memory at 500 million | Reads a second | Writes | Verdict |
|---|---|---|---|---|
| Raise `dated` | 8 GB of rows and their index, on every node and in snapshots | 49 | 1.5 MB/s | No bound can pass 268 million, which is under two hours. |
| Make `dated=0` the default | 1.7 GB, and 12 at most | 49 | 1.5 MB/s | Bounded, but a text under a later date is paid again after 25 hours, and undated ones keep their wall. It stays as the operator's choice. |
| Forgotten runs become a second series, of spent keys | 1.7 GB | 49 | 2.2 MB/s | It saves half the disk and no memory. It needs second claims, searches and files, and answers `too_old` where it could say `duplicate`. |
| A Bloom filter of 16 bits for each run | 1.0 GB | 4,400 | 1.5 MB/s | 238 probes a reference, and both figures grow sevenfold in a day. |
| Merge the files, as an LSM tree does | 1.1 GB in the prototype | tens to hundreds | 6 MB/s | Roots change, so recovery is no longer one case. It [lost before](references-on-disk.md#how-a-copy-is-proved-whole), and its filters grow too. |
| The cold index alone | under 0.1 GB | 40,000 | up to 20 MB/s | Every referenced payment waits for a disk from the first day. |
| **Never forget a run** | 1.7 GB | 49 | 1.5 MB/s | Chosen. It adds no entry, file or protocol for the target, and takes spent rows, floors, cuts and three bounds off the default path. |

Little source goes, since versions 2 to 5 must replay, and a ledger inside another machine has no runs. Both keep today's rules.

## Trying to break it

These were reasoned through, and not run. The first five break a design that only drops the spent rows and the forgetting.

| Case | What happens, and the rule |
|---|---|
| Padded numbers | `otherSpellings` never asks `sees`. Today a spent row stops the line if its twin was not searched for, and without one it would be paid. But demanding a search for every twin refuses honest lines, since a voter learns of a new length only with its next catalog. So a table notes the open run at which an owner first used each length, and a twin needs a search only once that run has left memory. Lengths from before the switch, and the unpadded twin, are judged by `sees` alone. |
| Old lines | Versions 2 and 3 kept lines by their contents. Kept for good, those would stop an equal salary for ever. Hence rule 3. |
| Returns | A payer could pull back a collected payment after years. Hence rule 3. A return of an undated payment now brings it back from a run, as a dated one's does. The newest run has the total, so returns never exceed the payment. |
| A bound logged under version 5 | `references=N` sized the window then, and must not be read as leave to forget. Only `dated=0` is. |
| `dated=0` with undated rows in runs | No floor covers those. So forgetting such a run marks their owners, whose unknown undated references are then `too_old`. `tally bounds` names them, and asks for confirmation. |
| Waiting approvals | The key was seen to be free when the wait began, and no try gets past a wait. So an approval still needs no search, and can no longer be `full`. |
| Refusals and retries | Unchanged: a booking is looked for before a refusal is. A retry is searched for like a first try. |
| A search that expires | The cut skips its batch, and no id is used up. One that arrives with a gap gives `too_old`, and never a booking. |
| A voter without runs | It votes, and sends the commands that need runs to another. A wipe, restore, swap or successor is still a missing file, whose root is in the state. |
| A run that all have lost | Its owners' new references wait until it is rebuilt from the archive. If that is lost too, `dated=0` and a lower `references` forget it. No reference is taken for new unasked. |
| Data of versions 1 to 5 | Floors and spent rows are kept, and heeded. `spend` still adds to those, and a text that is also in a run is found there first. Undated blocks move to runs, a few at each logged time. |
| **A false search** | This is the price. Today the spent row stops it, and afterwards only the second voter does, which passes what it cannot check. A double booking then needs a fault that the checksums miss, while that voter lacks the run or its disk is slow. Voters are [already trusted](../docs/security.md) not to lie. Voters will repeat such searches later, and raise `search_refuted`. |
| A full disk | Runs share it with the log. A voter stops writing runs before the log's reserve. If two do, referenced commands are sent back to be tried again after 16 million, and no reference is used up. |

`runs_outgrow_host` looks a week ahead. It must lose its caps at 90 days and at `references`, and take the faster pace of the last 2 and the last 32 runs, so that a step in the load shows within minutes.
It then comes a day ahead unless the load rises over sevenfold in that week, or the disk never had room for a day.

## Steps

Each lands alone. The wall goes at step 4, and the targets need steps 1 to 7.

| | Change | Files | Tests |
|---|---|---|---|
| 1 | Twins go through `sees`, with the table of lengths | `ledger/padding.go`, `payments.go`, `search.go` | A search without the twin stops the line. A new length refuses nothing. Both with `dated=0`, which has no spent rows. |
| 2 | Age by the table of days | new `ledger/age.go`, `return.go`, `payments.go` | A return and an old line, on days 89 and 92, across a snapshot |
| 3 | An owner has a row for each 64 runs. Its floor rises when the first of those is forgotten, and the row goes with the last. The catalog is appended to. | `ledger/runs.go`, `search.go` | `TestRandomSearchesNeverBookTwice`, with forgetting inside a group |
| 4 | Rules 1 and 2 for dated references. `maxRuns` no longer forgets. The alarms change. | `ledger/spent.go`, `window.go`, `runs.go`, `internal/node/ledger.go`, `keeper/alarms.go`, `check/spec/references.go`, the docs | Ten times `dated` are booked and resent under other dates, with no spent row. `replay_test.go` is unchanged. The expected failure in `cli/knownbugs_dated_test.go` passes. The alarm follows a step in the load. |
| 5 | Undated references go to runs | `ledger/window.go`, `runs.go`, `reference.go`, `load.go`, `check/spec/references.go` | Ten times `undated`, with returns. Version 5's blocks move. The mark under `dated=0`. |
| 6 | The window defaults to 2²⁰, and runs stay at 2²¹. Filters leave Go's heap, in 16 slices by key, which a merge swaps in turn. Stubs get 6 bytes before the format is released, since 5 would match 28% of new keys at 90 days. `place` then needs a product of 128 bits. | `ledger/bounds.go`, `runs.go`, `runs/index.go`, `folder.go`, `file.go` | `BenchmarkSearch` reports peak resident memory. A search during a merge misses nothing. |
| 7 | Unchecked searches are repeated later. Runs leave the log its reserve. | `keeper/search.go`, `dispute.go`, `write.go`, `check/rig/runs.go` | A false search beside a wiped voter raises the alarm. The checker resends old references, also undated and redated, through wipes, restores, swaps and a successor. |
| 8 | The cold index: pages of 4 KiB by key, each with a checksum, and cells of 24 bits of tag and 24 of run. It also holds its runs' page hashes, which would be 48 GB of memory at 90 days. | new `runs/cold.go`, `folder.go` | The tests of `runs` with no memory for filters. A damaged or stale index is rebuilt, and is never read as absence. |
| 9 | Old spent rows move to runs, with entry 0 and the key's last 4 bytes zero, which keeps their prefix | `ledger/spent.go`, `lost_texts.go` | A text that version 5 spent stays `too_old` |

Until step 8, a voter with 64 GB lasts 2.7 days at full rate, and the alarm says so. A test that relies on a spent row to survive a false search changes at step 4, and needs a second reader.

## Measuring 500 million with 40 GB of disk

Three voters' runs take 57 GB, and a log of 1 KB commands 500 GB. Neither fits.

1. Run `BenchmarkSearch -runs 239` on the real disk. It takes 19 GB and about four minutes, and gives memory, probes and the time to start.
2. Fill a real cluster from `scenarios/references.json` with default bounds, no memos, and numbered references. At 150,000 a second that takes 56 minutes. Keep a minute of log, and archive to a mock of S3 that keeps only sizes and checksums.
3. Runs never change and are named by their roots. So once all three voters have one, a script renames hard links to one copy over the other two. That leaves 19 GB. Inject no damage into those files.
4. Offer 40,000 a second of 1 KB for 60 s, plain and referenced in turn, three times each. Resend 0.5%, drawn from all 500 million: each must be `duplicate`.
   Drop the runs from the page cache each second, or the reads cost nothing. Let one trial span a merge.
5. Report refusals, both p99s, and each voter's peak resident memory less that of a cluster with only plain transfers. Then wipe a voter. Its copy takes 19 GB more, so link its files as they arrive.

The three voters share one disk there, which the report must say. Whether retention accepts such a mock was not checked.

## What is left

- Refusals that are never retried stay in every node's memory, up to 131,072 an owner. At 1% of the load that is 5 million rows beside the 500 million, and over 0.3 bytes each, which would miss the target. Measure with and without them.
- After weeks at full rate, refilling and scrubbing take days. Such a cluster should date its references and set `dated=0`.
