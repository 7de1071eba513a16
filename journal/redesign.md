# The redesign, counted

## Problem
At 536a348 `internal/` had 40 sibling folders, and tuning had grown around the core: our own curve arithmetic, hand-written parsers, a scheme of `TryLock`s,
and turns on a disk that only the lab's nodes shared. A review against etcd's raft, Pebble and Sunlight proposed to group the folders, to set policy apart from
agreement, and to delete about 2,300 lines. It guessed that this might cost a voter 30% more CPU.

The folders moved first, in 5b81bce, which changed no line count. The rest landed among the new features: links, stripes, permits, enrolment, provable state and the ledger's second rules.

## Method
- **Product code** is every Go file of this module that `go list -deps ./cmd/tally ./server ./client` names on Linux, less generated code. Lines include comments and blanks.
- **A timing constant** is a `const` in those files whose value names a unit of package `time`. That misses durations in struct literals, such as the core's table, and those derived from another constant.
- **Apart from features** is 536a348 plus the redesign's own changes, listed below. Where a change had a commit of its own, its figure is the count after less the count before.
  Where it shared one with a feature (marked *), it is the size of the deleted files or functions less their replacements, and good to a few dozen lines. No such tree was ever built.

## Before and after
"Now" is the tree after "Hash with the standard library alone again".

| | 536a348 | apart from features | now |
|---|---|---|---|
| lines of product code | 41,926 | about 40,700 | 72,161 |
| timing constants | 165 | 152 | 257 |
| folders directly under `internal/` | 40 | 11 | 12 |
| packages of product code | 51 | 50 | 72 |
| of those, test tools | 1 | 0 | 0 |
| the longest product file, in lines | 374 | | 358 |
| `if`, `switch` and `for` heads that hide an effect, other than an assignment to `err` | 130 | | 1 |

The work on overload, pacing and cost that followed left 73,845 lines and 274 timing constants, in the same 12 folders and 72 packages. The longest file has 383 lines.

**The redesign took out 3% of the code, and the features then added three quarters.** Tally is easier to find one's way in, and it is not smaller.

| area | lines at 536a348 | now | timing constants at 536a348 | now | what grew it |
|---|---|---|---|---|---|
| `ops` | 7,611 | 12,742 | 7 | 12 | resume, enrolment, CSV, the ledger's commands |
| `net` | 2,333 | 7,253 | 8 | 48 | links over UDP, enrolment |
| `feed` | 4,909 | 8,232 | 66 | 85 | stripes; the top of the old tree stays, for upgrades |
| `api` | 2,250 | 5,278 | 6 | 20 | admission, callers' shares, proofs |
| `ledger`, `machine`, `state`, `verify` | 2,843 | 7,906 | 0 | 1 | rules 2 |
| `consensus`, `voter` | 5,488 | 7,531 | 11 | 20 | permits, checksums, links |
| `client` | 2,973 | 4,840 | 27 | 17 | proved reads and statements |
| `storage`, `replica` | 10,860 | 14,095 | 34 | 37 | read errors, the archive's checks, faults of a state machine |
| the rest | 2,659 | 4,284 | 6 | 17 | |

## What each deletion cost

| change | lines | cost |
|---|---|---|
| The lab's traced disk, now behind the build tag `lab` * | −601 | None. |
| Zeros ahead of the log, disk turns and rests, and the way round lenders that name no boundary | −341 | The zeros had saved 0.7 ms of a sync and 2 to 3 ms of a command's median on a fast disk, measured when they went in. On a slow disk, three noisy pairs of runs showed no difference. [Writes fell](writing-segments.md#the-zeros-were-taken-out-again) from twice the log to 1.28 times. Rests had held `steady.json` to a p99 of 31 to 37 ms, against 32 to 542, with eight learners on the voters' disk. [That loss](a-shared-disk.md#turns-and-rests-were-taken-out) was **not measured again**. |
| The standby connection, the pulse, and the reading of the host's load * | −266 | **Not measured apart.** They went with the relay tree, and [the stripes](a-striped-feed.md) do their jobs. On one machine, reading the load had taken the herd's p99 from 94 to 30 ms in one pair of runs. |
| Our own tables for Ed25519 | −116 | About 60 µs a block, measured when they went in; **not timed apart** when they went out. `crypto/ed25519` takes 0.13 of a voter's core at 40,000 commands/s. |
| Hand-written protobuf parsers, for vtprotobuf * | −89 | **Not timed apart.** It brought [a bad bug](hand-offs.md#measured-again-on-separate-machines), by which commands could go out under another caller's name, until the checker found it. |
| Handing events to the lock's holder, and the voter's `timerfd` | −64 | None beyond the spread, in three alternating runs on separate VMs: p99 33.0, 36.0 and 32.8 ms before, and 32.3, 33.4 and 31.8 after. |
| `wait.Crew` * | −53 | **Not measured.** Nor had its gain been. |
| The replica's own grafted tree, for `tlog` * | −18 | **Not measured.** It runs only when a node meets a second history. |
| Policy in a package of its own | +185 | None: the simulator replayed its seeds as before. |
| Effects on lines of their own; one loop for hedged requests; the store's replay in its own file | +132 | None expected, and none measured. |

All changes together, features included, took a voter at 40,000 commands/s from 1.6 cores to 1.8 on TCP and 2.1 on UDP, and p99 up by about 1 ms. Those are single runs on a quiet
32-core VM, and cannot say how much of that is the deletions'.

## What stayed, against the plan
- **The sweep of clients' sockets** saves 0.3 to 0.5 of a core on each voter, in the same runs on separate VMs.
- **The `timerfd`** left the voter, and now paces the UDP links.
- **Spare TCP connections** are the links' fallback, and were not timed again.
- **The connection that asks for spare learners** was there for the first release. It is still needed, since the other one is busy with a range.
- **Plain frames, write-back in pieces, eviction from the page cache, gradual deletion and the detour** had earned their places earlier. None was put to an alternating run on separate machines again. [Those of the store](tricks-in-the-store.md) were on one.
- **The feed still has a third of the timing constants.** They are spread over `route`, `mesh` and `feed`, and only `consensus/policy` has its durations in one table.
- **Three words keep two meanings,** because they name stored files: checkpoint, head and seal. "Turn" and "window" still have several in the code.

One trick came and went meanwhile: [SHA-256 in pairs](two-hashes-at-a-time.md).
