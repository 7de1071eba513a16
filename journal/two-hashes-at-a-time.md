# Two hashes at a time

## Problem

With ten million accounts at 40,000 commands a second, a learner took 1.1 to 1.3 cores against a budget of 0.75. The guess was that
the state hash, taken each second, was to blame. A profile of `kestrel.json` with one learner said otherwise. Of 0.93 core:

| | Cores |
|---|---|
| Applying, mostly misses of the cache | 0.14 |
| Outcomes' leaves, nine hashes for a transfer | 0.07 |
| The state hash: rows, their tree and pages | 0.08 |
| SHA-256 wherever it is called, the last two included | 0.22 |

The rest is the feed, TLS, the store and the scheduler. So no change to the state hash alone could meet the budget.

## Options

- **A longer interval.** The oldest proof is 1.43 s old, so 1.4 s is about the most that the limit of 2 s allows. By arithmetic that saves 0.02 core, for all of the slack. Not built.
- **Pacing the hash over the interval.** It saves no work, and makes every proof older by as much as it is spread. Not built, so its effect on p99 is unknown.
- **Fewer hashes for a row or an outcome.** It changes hashed formats, for a part of 0.15 core. Not built.
- **Sixteen lanes of AVX-512.** By a count of instructions it is about as fast as the next option, and fewer processors have it. Not built.
- **Two messages through the SHA unit at once.** Built, and [taken out again](#taken-out-again). One hash waits for its own last round half of the time, and a short message also pays for the
  standard library's buffering. The libraries that we know take only 64-byte messages, or pass each message through a channel, so `multisha` has a page of assembly.
  Without the unit, with the tag `purego`, or in FIPS mode, the standard library does the work.

## Numbers

On a busy 32-core VM (AMD EPYC), three alternate runs each:

| Benchmark | Before | After |
|---|---|---|
| `TenMillionRows`: a second's writes and its state hash | 394, 362, 376 ms | 282, 214, 214 ms |
| `ParseRun`: 1,000 entries of 1 KB | 1.14, 1.09, 1.19 ms | 0.82, 0.70, 0.72 ms |
| `OutcomeLeaves`: 48 transfers | 71, 67, 68 µs | 36, 25, 24 µs |
| Proving and checking a row | 11.7, 10.6, 10.7 µs | 10.6, 11.6, 11.8 µs |

The whole learner's profile went from 0.93 to 0.78 core. That is one run of each on the busy VM, and hashing explains only about half of the fall.
Alternate runs there could not hold the rate, and are void. Submit p99 has not been measured again, so both targets still count as missed.

What is left: the feed hashes each chunk alone as it arrives (0.04 core), and the first write to a page after a checkpoint copies it (0.03).

## Taken out again

The commit "Take two SHA-256 hashes at a time" has the code, and the next to touch it reverts it. It put assembly of our own under every proof that `verify` checks,
in the same release that took our own curve arithmetic out of there. About 0.07 core, never confirmed on a quiet or a separate machine, does not pay for that.
