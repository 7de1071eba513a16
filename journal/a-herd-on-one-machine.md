# Learners catch up only as fast as their machine has processors

## Problem
With [turns on the disk](a-shared-disk.md#what-was-left-was-not-the-disk), `herd-one-machine.json` still had a p99 of 94 ms. All of that came from the ten seconds in
which 400 learners caught up at once, with almost no processor idle. The learners' low priority did not spare the voters or the clients.

## Options
1. Slow the store. Tried, with no gain: a relay reads, hashes and passes on 16 MiB before its store sees it, which is the whole backlog.
2. Let only a few learners at a time apply blocks, under a lock. Not built, for the same reason.
3. Pace the top of the tree. Not built: each MiB that enters it is 400 MiB of work a moment later.
4. **Each learner holds a large block back while more threads want to run than the machine has processors**, before it relays or applies it.
   The wait is at most a third of the log time that the block covers, so a learner on a machine that stays overloaded still gains on the log.
   A learner's own threads do not count, so one that has a machine to itself does not wait.

## Results
Three alternating runs on a 32-core VM of their own, of 448965f and of option 4 on top of turns. Times are in ms. Every check held.

| | 448965f | turns and option 4 |
|---|---|---|
| p99 | 480, 328, 1,120 | 108, 65.6, 56.6 |
| p99 in the 5 s after the release | 257, 306, 236 | 89.7, 93.2, 77.1 |
| longest gap | 429, 465, 570 | 68, 79, 32 |
| the last learner is current after, s | 15.5, 24.0, 20.1 | 18.8, 18.1, 18.1 |

That misses the target of 50. The right column also has the other changes since 448965f. On a faster VM, one run each gave a p99 of 94.0 with turns alone
and 30.0 with option 4, with 135 and 36.4 after the release, and the last learner was current after 9.8 and 8.7 s.
Why the slower VM still misses was not found. A likely cause is that its learners reach the bound on their wait.

We were wrong that a learner with a machine to itself never waits: see [a link that is only just wide enough](bridging-a-stall.md#a-link-that-is-only-just-wide-enough).
The figures above are from before that was corrected.

## The lab keeps them apart
The reading of the host's load left the product with the relay tree, and p99 was then 64.5, and 143 after the release. Sharing a machine is the lab's problem, so we tried what it can do.
Each row is one run of a 36 s cut of the scenario, on a 32-core VM of their own whose host was busy.

| the learners | p99 | p99 in the second of the release | staleness p50 | the last is current after, s |
|---|---|---|---|---|
| at nice 10, as before | 2,320 | 1,970 | 1,250 | 23 |
| and kept off eight processors | 124 | 225 | 107 | 22 |
| in the scheduler's idle class | 40.5 | 97 | 927 | 18 |
| and kept off eight processors | 36.0 | 132 | 1,580 | 21 |
| **in the idle class, with one thread** | 35.8 | 116 | 646 | 16 |
| and kept off twelve processors | 31.4 | 153 | 1,210 | 19 |

A nice value only shares time out, and a voter that wakes still waits its turn. It takes the processor from the idle class at once. Processors set apart add little, and waste what the herd needs.
The price is staleness, which on one machine now shows mostly how much of it is left over.

The second of the release was as bad in every row. We suspected the learners' handshakes at the voters, but those came 150 ms later. The lab's own process stood still for 70 ms:
it woke thousands of held lines ahead of the voters' and the clients', and their buffers set off a collection. Now learners' lines go on 25 µs apart, which counts against
their catching up, and the lab leaves room for those buffers. In one run on a busy VM that second's p99 fell from 143 to 32.

Catching up is limited by processors. With cold caches a learner takes about 8 µs an entry, so 50,000 entries on 400 learners are 160 CPU seconds, beside about 11 cores for the live log and the reads.

The whole scenario at f21c12a, three times on such a VM. Every check held.

| | | | |
|---|---|---|---|
| receipts' p99 | 38.6 | 50.1 | 36.0 |
| in the 5 s after the release | 37.7 | 40.2 | 39.1 |
| the last learner is current after, s | 44.5 | 41.2 | 41.2 |
| the median learner sent, MB | 74 | 82 | 83 |
| the host kept the VM waiting, CPU s | 18 | 96 | 27 |

**The receipts are protected, at the learners' expense.** The last of them was current only after the load had ended, where one run on another VM had 28 s before.
Some were 4 s stale even before the hold, and up to 16 s after it. Each sent twice the log of about 40 MB, so the feed adds work when its learners are short of processors. That was not cured.
