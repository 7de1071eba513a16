# The applying goroutine

## The problem

One goroutine applies every entry, so it caps the peak rate. On a quiet machine, a flood of 450,000/s from three clients saved
357, 336 and 345 thousand a second at 4c225c55. With owners' chains, runs of references, deltas and the lists of account numbers
it saved 326, 345 and 311, and the stage "applying" held the queue (15 to 35 ms, from 9). `BenchmarkFollow` showed 1,900 ns an entry
there at 400,000/s. The target is 600. Which of those features cost what was not measured.

## Where its time went

At 547082df, on five cores of an overloaded host, where an entry took 3,760 ns. So the shares are rough, and the times are no guide.

    go test ./internal/replica -run xxx -bench 'Follow$/rate=400000' -benchtime 4x -cpuprofile cpu.prof
    go tool pprof -tagfocus stage=applying -focus 'Replica..Accept' -relative_percentages -top -cum cpu.prof

| Work | Share | Within it |
|---|---|---|
| Writing two accounts | 18% | `frozen.preserve` 9.3, the copy of a page 2.5, `frozen.needs` 2.0 (these three for all tables) |
| The look-ahead | 17% | rows and masks 9.1, lists of numbers 3.2 |
| Finding two accounts | 11% | rows and terms 5.0, the number's slot for a second time 3.3 |
| Noting the payment | 11% | its row 7.1, its key 2.3 |
| The store | 11% | the index and closing tiles 6.1 |
| Decoding the entry | 5% | the submitter's string 2.2 |
| Copying rows for attestations | 4% | |
| Encoding the outcome | 4% | |
| Asking what is due | 4% | `Min` of B-trees 2.7 |
| Copying lines for owners' chains | 2% | |
| The rest | 13% | seeds, results, sorting lines, passing entries by value |

Two guesses were wrong. Copying a saved page costs about a quarter of what noting the copy does, so smaller copies would gain little.
And owners' rows need no prefetch, since a transfer does not touch them.

The benchmark then had one owner, and now has a hundred. It still flatters the ledger, since its consecutive account numbers fit in one list.

## What was changed

No stored or hashed byte changed.

1. **A page is saved once, whatever snapshots are held.** A node holds up to four, and the writer noted each saved page with each of them, under a lock and with three misses in the cache.
   It now adds the page to one list for its part. A snapshot's readers index that list when they come to the part, and of several copies take the oldest.
   The changed groups of rows follow from the written cells, so their own bitmap is gone.
2. **Outcomes are encoded beside the applying.** The goroutine that already placed a large block's entries now also takes their outcomes, a tile at a time: seeds, the block's record and full tiles.
   A block of under 192 entries still runs on one goroutine. One goroutine hashes a block's results, where each tile had its own. What is due is asked once a block, and a submitter's string is made once.
3. **An account is found once,** since the look-ahead keeps the slots that it finds. A list of payments knows its next row.
4. **Clients' expectations are met after the step.** In a profile of a flooded voter, looking up every leaf was 11% of it.
5. **A fetched block's signatures are checked ahead.** A voter that caught up checked them between blocks, which the benchmark puts at 220 ns an entry.

The last two are outside the benchmark, and were not timed by themselves.

## Numbers

`BenchmarkFollow` at 400,000/s, in ns of the applying goroutine's CPU for an entry, three runs in turn. The host's load was over 100. The entries' hashing, which no change touches, shows how its speed moved.

| | applying | hashing | applying without AVX-512, one run |
|---|---|---|---|
| before | 3,323, 3,525, 3,454 | 1,216, 1,247, 1,232 | 3,645 |
| with 1 | 3,144, 2,783, 2,647 | 1,285, 1,209, 1,193 | |
| with 1 and 2 | 2,638, 2,491, 2,763 | 1,272, 1,150, 1,241 | |
| with 1 to 3 | 2,516, 2,352, **2,981** | 1,256, 1,153, 1,314 | 2,736 |

So the third shows no gain with consecutive numbers. With two million that have check digits, `BenchmarkAccounts` ran old and new side by side: 154, 251 and 598 ms against 182, 229 and 356, each in order of size.
That is noise, but as a share of the same run's hashing it is 0.89, 0.99 and 1.09 against 0.78, 0.83 and 0.82.

On a calm machine of 32 cores, 0d7f107e against b1b92670, which has 1 to 3 and other changes to the voter:

| | before | after |
|---|---|---|
| applying, ns | 2,444, 1,865, 1,875 | 1,354, 1,490, 1,342 |
| all goroutines, ns | 13,647, 8,565, 8,573 | 8,220, 8,408, 8,321 |
| thousands saved a second, of 400 offered | 296, 370, 370 | 346, 393, 382 |

**The target of 600 ns is missed.** Two things got worse:

- A statement of results that is asked for just after a block of 1,000 waits for 745 ns an entry, and waited for 470. Two goroutines now share that hashing, and four did.
- While an old snapshot is held, a page is saved again after each later one, even if those are released. For the ledger that is as before, since a node always holds its newest.
  A machine with no provable table now pays as much while a snapshot is being written.

## Options that lost

| option | why |
|---|---|
| Have the look-ahead also read each snapshot's notes | -9%, +1% and -9%, while the hashing moved by -3%, +4% and -7%. The first change removed those notes. |
| An array of atomic places for each snapshot | The writer would still miss the cache once for each. Not built. |
| Store one block while the next is applied | The machine would always be ahead of the view, so every query would wait for a store, and a catch-up, which has one caller, would gain nothing. After the second change it could gain 6% at most. Not built. |
| Write a block's tiles as they are encoded | A rebuilt index must have the same bytes, and a refused block must leave none. |
| Merge a backlog into blocks of 4 MiB | It spreads each block's fixed cost, but its first receipts wait milliseconds longer. Not built. |
| One AES block for a payment's key, under version 4 | 2% at most, for a changed format. |

## What is left

| work | share |
|---|---|
| the transfer, with saving its pages | 26% |
| the look-ahead | 20% |
| noting the payment | 18% |
| copying rows for attestations, and lines for chains | 10% |
| the store's last tile, the record and the wake-ups | 8% |
| decoding the entry | 4% |
| the rest | 14% |

Seven tenths are now the ledger's own, and most of that is misses in the cache. One goroutine allows about 700,000 a second.
Far more would need the accounts divided among goroutines, or payments noted a block at a time.
