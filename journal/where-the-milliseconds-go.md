# Where a command's milliseconds go, on real packets

## Problem
At cb0ab09 `steady.json` had a p99 of 29 / 29 / 38 ms where the last release had 19 / 19 / 31, and a third more CPU. It missed 150,000 commands/s, and saved 255,000 of 450,000.

## Method
A throwaway patch stamped one command in 16 at each stage, in a file that all processes mapped. Loads lasted 7 to 9 s, with the data in memory. The VMs had 32 cores and
no other work, but their hosts did, and each series was on another VM. "Wait" is the CPU seconds for which a VM waited for its host during a run.

Each cell is p50 / p99 in ms, beyond the link's nominal delay, for `steady.json` with five cores to a voter. Each side is one run with a wait under 4, and the best of its series.
"After" still had huge pages, which were then taken out.

| stage | before: a | b | after: a | b |
|---|---|---|---|---|
| the lab sends | 0.11 / 2.3 | 0.11 / 2.1 | 0.07 / 0.6 | 0.07 / 0.5 |
| swept | 0.82 / 2.6 | 0.59 / 2.1 | 0.79 / 2.9 | 0.54 / 2.1 |
| sealed | 0.04 / 1.9 | 0.03 / 0.6 | 0.03 / 0.9 | 0.02 / 0.4 |
| at the leader | | 0.69 / 2.5 | | 0.63 / 1.8 |
| cut | 0.01 / 1.0 | 0.57 / 1.3 | 0.01 / 0.02 | 0.55 / 1.3 |
| the other voter has the cut; the leader has synced | 0.79 / 2.5 | 0.31 / 1.2 | 0.73 / 1.7 | 0.32 / 1.3 |
| that voter has synced | 0.25 / 0.8 | | 0.23 / 0.7 | |
| certified | 0.61 / 2.6 | 0.74 / 2.7 | 0.57 / 1.6 | 0.67 / 1.8 |
| applied | 0.44 / 1.2 | 0.43 / 0.9 | 0.31 / 0.9 | 0.32 / 0.9 |
| the client has it | 0.37 / 1.7 | 0.35 / 1.4 | 0.27 / 1.1 | 0.28 / 1.3 |
| all | 4.0 / 9.5 | 4.4 / 8.7 | 3.4 / 7.6 | 3.9 / 7.4 |

No stage is the tail. A command meets about eleven wake-ups of threads, each with a p99 near 1 ms, and the lab's jitter adds up to 0.5 ms a trip.
The same build had a p99 in a of 21.5 with a wait of 0.4, and of 45.6 with one of 14.8. The two slow trials behind the 29 ms had waits of 60 and more.

## Faults of the lab
The first, third and fourth apply to the peers too.

| fault | how it showed | change |
|---|---|---|
| The packet workers shared nine cores with the clients and the readers | Eight learners took the lab's lag from 0.5 to 2.3 ms at p99 | A worker runs on its senders' processors |
| The lab kept 33 threads after it was confined to 12 cores | Its collector's trace said so | It counts again |
| Only the log's bytes were warmed, not heaps and indexes | In a run's last second, syncs took 25 ms | More is warmed |
| A worker that woke could wait for the kernel's next tick | The network was 3.5 and 4.0 ms late at p99, even at 200 commands/s | It asks for a short slice: 0.39 and 0.29 |
| Up to 12 senders slept on each of three clients' locks | The lab ran a second late at 450,000/s, with cores to spare | One sender submits for all who wait |

## Changes to the product
None was timed apart. Shares are of a process's profile before the change.

| change | why |
|---|---|
| The leader's batch is cut at once | One that came just after a cut waited for the next, and so did the sweep behind it |
| A proof is looked up, and checked, only where it differs from the last | 3% of a voter, and a fifth of the clients at 150,000/s. The clients of one process share those hashes; each proof is still checked against its root |
| Repairs cover 80 symbols and not 255, until a packet is lost | The sums were 5% of a voter. In the simulator a stalled flow or one clump is mended as soon with 72; 1% in clumps is not (17.7 ms against 5.4), so a loss brings the long span back |
| System calls that never wait are raw, and periodic work shares its wake-ups | The runtime's monitor was 38% of an idle voter. Switches of thread fell from 2,200 to 1,550 a second |
| The client wakes its writer outside its lock, and the sweep waits for no copy or send | They held others up |
| [The window](admission.md) at rest follows the rate | At 300,000/s a healthy lane needs 5 MB, and commands waited 27 to 59 ms at p99 for room in 4 |

## Result
Runs alternated on one VM with the last release under the same lab.

| | p99 in a / b / c | the voters' CPU s for 100,000 |
|---|---|---|
| the last release | 19.2 / 20.2 / 28.6; 19.4 / 19.6 / 29.7; 19.2 / 19.2 / 29.4 | 13.2; 13.0; 12.5 |
| now | 19.7 / 20.8 / 30.5; 20.9 / 21.0 / 31.4; and 50 / 48 / 58 in a turn with a wait of 109 | 16.9; 16.9; 15.7 |

So about a millisecond of the regression is left, and nearly all of its CPU. Under `lossier-wan` and `clumped-loss` p99 was 28.4 and 30.1, in one run each.
An idle voter takes 6.3% of a core. None of this was run on separate machines.

Offered 300,000/s by three clients, voters with six cores saved 279,000/s. No one stage is the limit there: the voters use 4.4 cores each and the network's workers
half of one, and every hand-off waits 2 to 4 ms for a processor. At 200,000/s a quarter of a voter's time is SHA-256, and an eighth is the results' tree.
A learner that falls behind adds another tenth.

## Options that lost
Each is in the history.

| option | gain | why not |
|---|---|---|
| "Check signatures with a table of each key's multiples again" | 24 µs against 59; 5% of a voter | The verifier is to trust no curve arithmetic of our own. curve25519-voi took 36, but has no releases |
| "Check only one in eight of a voter's own signatures" | about 3% of a voter | With a flipped bit in its key, a voter would serve several bad certificates before it stopped |
| "Keep a voter's heap in huge pages" | CPU of 18.8 s against 20.0, 20.8 against 21.0 and 18.6 against 21.0 | Where the host provides memory at first use, each new page stopped a thread for about 2 ms. Those faults were 11% of a voter's first seconds, and at 200,000/s the lead moved |

Not committed: two more threads than cores cost 8% more CPU at 200,000/s, and p99 was better in one pair of runs and worse in the other.
Short slices for all the voters' threads gave a p99 in a of 19.6 and 24.4, against 19.8 and 20.7.

## Wrong guesses
- That the feed's bursts were the regression. With the workers moved, p99 in a was 21.0 with no learners and with eight, in one run each.
- That the clients' sockets were the CPU. Three clients in place of 300 save under a tenth. Over half of a voter's time at 40,000/s is paid for each slot and batch:
  wake-ups 15%, packets and parity 14%, signatures 11%, the sealer 9%. Only longer cuts would remove much of it, and [they cost latency](cut-interval.md).
