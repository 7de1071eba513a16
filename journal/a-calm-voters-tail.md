# A calm voter's tail, and endorsing on demand

Times are in ms. "The quiet VM" has 32 cores and no other work. "Shared cores" are twelve of a busy VM, and their figures are only indications. Data was in memory.

## Problem
At 40,000 commands/s, `steady` had a p99 of 26 in the leader's region against a target of 18, and each voter took 2.5 cores against a target of half that. **Both targets are still missed.**
[The last profile](what-a-voter-costs.md) had no function over 9%, so we looked for what stalls a command, and for work that nobody wants.

## Where the tail comes from
These are from one calm run of each load on the quiet VM, at 2218b159. A cell is p50 / p99 in the leader's region.

| | `steady` | the same 300 clients, with no learners or reads |
|---|---|---|
| Within the voter, while no node collects or hashes its state | 15.3 / 20.2 | 14.9 / 17.6 |
| During a state hash, which is a seventh of the time | 16.0 / 23.5 | 15.0 / 18.8 |
| Within 40 ms before the end of a collection at a or b | 15.8 / 22.1 | 15.2 / 20.9 |
| Within the voter, in all | 15.5 / 21.7 | 14.8 / 18.5 |
| At the client | 17.2 / 24.4 | 16.5 / 20.2 |

So 4 of the 6 over the target come with the eight learners and their reads, which share the machine. The state hash and collections together cost about 1.
With the learners, three stages that take 0.3 had a p99 of 3.0 to 3.5, and that kernel's time slice is 2.8. A voter's threads waited for a processor 0.76 s in each second, with a third of the processors idle.
With the learners in the scheduler's idle class that fell to 0.42, p50 by 1 and p99 by 2. Their staleness doubled, so the lab leaves them as they were.

## What gained
**Results are endorsed on demand.** Each voter signed its results after every block, and sent them to both others. Now its rows, which go every 16 ms and vouch for the results too, are all that it sends unasked.
A voter whose clients have waited in the last second asks the one peer whose statements come first, and gets results at most every 2 ms. A lone command loses nothing, since rows go at once after a quiet spell.
The lab asks to confirm one command in 64, so all three voters always ask, and it shows the least gain. On shared cores a voter took 5% less, and the wait for a confirmed result went from 10.3 to 11.0 at p50.
The first confirmation after a second without any may wait up to 16 more under load.

| also considered | why not |
|---|---|
| Only a pace of 4 ms, to both peers | Measured: 5 to 8% of a voter. It would add about 2 to each confirmation, and still costs when nobody waits. |
| Statements ride with the votes | Not built. It would save the remaining messages, perhaps 2% of a voter, but signs after every block and needs a second way between voters until the switch. |
| A batch says that it holds a command to confirm | Not built. It changes a journaled format, and half of the lab's blocks would still be signed. |

**A lane's collection looks only at new and expired batches.** Every 100 ms the core went through the second of batches that it keeps for its peers, under its lock. That took about 1.4 ms, and a command passes such a lock about eight times.
At 0.5 to 0.7% of a voter no profile had shown it. We found it by counting consecutive samples of one thread that share a stack. It now takes 0.2%, and no longer shows in that count.

**A busy notary collects less often.** Its heap is 2 MB, so it collected every 450 ms, and stopped its threads for up to 2.7. It now lets 16 MB build up and makes half the garbage.
On shared cores a notary collected 15 times in 7 s before and never after, for a tenth less CPU and 13 to 15 MB more memory. That one pair of runs showed no gain in latency.

## What lost
One build changed its variant every second on the quiet VM, and each figure is over four or five such seconds. The [patch](a-calm-voters-tail.lost.patch) has the slices, pollers and threads.

| option | result |
|---|---|
| Cuts 2 ms apart | 2.27 to 1.83 cores, for 0.7 more at p50 and p99. Beside the learners, 2.49 to 2.13 cores for 0.3. **This is the largest saving left,** and latency is the main job. |
| A follower's batches four fifths of a cut apart | 3% less CPU, for 0.2 more at p50. |
| Cuts kept at 1 ms at 300,000/s, where strain makes them 2.3 | 4% more CPU, and the same latency. We had guessed that it would gain 3 to 5. |
| Time slices of 0.1 ms for voters and notaries, by `sched_setattr` | About 0.7 less at p99 in one run, and 5% more CPU. On shared cores it was worse. |
| Waking a second thread to poll the network, while a sweep or a message is handled | 1 to 5% more CPU, and no gain. Go does leave the network unwatched then, but not for long enough. |
| Sixteen threads, or five, in place of eight | Sixteen changed nothing. Five gained 0.5 at p50 beside the learners and nothing on shared cores, and leave no room for a burst. |

## What was explained, and left
- **A cut costs a voter 0.9 ms** with its batches, and all else 1.4 cores. At 600 cuts a second a voter took 7,000 turns of the core, made 4,200 to 5,600 sends to its peers, and woke 11,000 goroutines.
  CPU that is saved goes partly into more cuts, since strain falls.
- **Bare acknowledgements are about a quarter of the clients' packets,** by the machines' counters. From what we know of Linux, it sends one for the second unanswered segment whether that is large or small, so no socket option removes them. We tried none.
- **At 110,000/s no part is large.** SHA-256 is 12% of a voter, copies 9, CRCs 5 and AES 3. The copies that could go add up to about 4%.
- **On a disk the zeros ahead are 3.5% of a voter,** and the sync of `head` 2.3. On ext4 without a journal, this kernel also writes the inode in a sync. We did not look into that.
- **A quarter of a notary's CPU is Go's monitor,** which its system calls wake. Raw reads would spare it only for tickets.
