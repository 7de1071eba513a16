# Which tricks of the store and the state earn their place

## Problem
[The redesign](redesign.md) asked that each trick for speed win an alternating run on separate machines, or go. No separate machines could be had. These tricks all act
inside one node, so each was switched off by itself, in three alternating runs on one 32-core VM. **That is less than was asked.**

| trick | measure | with | without | |
|---|---|---|---|---|
| Write-back in pieces | p99 of a voter's syncs beside a snapshot, ms | 9.9, 3.3, 5.1 | 67, 90, 89 | stays |
| Deleting in steps | the same beside retention | 3.0, 4.1, 4.2 | 6.3, 11.6, 9.5 | stays |
| Readers that keep their file open | one entry of a history, µs | 29, 31, 29 | 36, 40, 36 | stays |
| Prefetching accounts * | accepting an entry, µs | 2.07, 2.03, 2.05 | 2.67, 2.19, 2.05 | stays |
| An array for bulk accounts * | the same | 1.89, 2.00, 1.84 | 1.99, 2.36, 1.98 | stays |
| Huge pages for a large state * | the same | 1.91, 1.95, 1.84 | 1.80, 2.01, 1.98 | stays, unproven |
| Storing a block beside its applying * | the same, blocks of 1,000 on eight cores | 2.28, 2.15, 1.93 | 2.71, 2.01, 2.65 | stays |
| | blocks of 200 | 2.66, 2.66, 2.56 | 2.62, 2.56, 2.64 | now only from 512 |
| | blocks of 1,000 on two cores | 2.91, 3.12, 3.02 | 3.10, 2.98, 2.85 | |
| Using saved pages' room again | a second's writes and state hash, ms | 352, 332, 342 | 346, 332, 342 | stays, for its [earlier gain in p99](provable-state.md#rows) |
| Eviction from the page cache | | | | not measured again |
| Hashing results as they come, and tiles on four goroutines | | | | deleted, at a [gain](what-a-learner-costs.md) |

The first two are `BenchmarkSyncBeside…` in `internal/storage/disk`, which has both ways. The third is the store's `BenchmarkHistory`, and the starred ones are `BenchmarkAccept`.
The VM was busy with other work during the starred runs. On a quiet one, shorter runs of them varied twofold and showed nothing.

Our run for eviction wrote 600 MB, and so never reached the window behind which the store evicts. Its [figure from separate VMs](a-shared-disk.md#the-page-cache), 0.05 to 0.07 core against 0.21, is all that we have.
