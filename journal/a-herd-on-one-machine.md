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
