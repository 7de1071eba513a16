# Making a cut cheaper, and what that did not gain

## Problem
At 40,000 commands/s a voter took 2.5 cores, twice what etcd's does, and a profile put three quarters of that on cuts and wake-ups. With a fifth of each processor withheld, p99 was over 100 ms.

## Changes
| name | what it does |
|---|---|
| slack | A follower's batches for the other follower, and the last of a slot's three signatures, wait for half of the time that their receiver has to spare, up to 2 ms. In the simulator the voters write 32,800 times for 48,000 batches and signatures, and every region stays at its floor. |
| lend | The goroutine that reads the UDP socket gives small messages to the core itself. A large frame goes from the link's buffer straight to its own memory. |
| timer | The core's timer is the kernel's again. Go's can be a millisecond late, which the slack cannot afford. |
| strain | The time between cuts is half of what syncs take beyond their best, from 1 to 4 ms. |

Each was switched on alone in one build, in three rounds on a 32-core VM with no other work, with data in memory. Its host was busy in the first round.
Loads lasted 9 s. CPU is the three voters' seconds, start and checks included.

| `steady`, five cores a voter | p99, ms | CPU |
|---|---|---|
| none | 44.4, 30.4, 28.8 | 77.0, 71.8, 67.5 |
| slack | 31.1, 29.3, 28.9 | 70.3, 69.6, 67.1 |
| lend | 30.0, 29.0, 28.8 | 70.4, 68.3, 66.8 |
| timer | 29.7, 29.0, 28.9 | 71.5, 69.6, 68.2 |
| all | 29.7, 28.7, 28.6 | 69.5, 66.2, 66.8 |

| `busy-host`, on six cores | p50 / p99, ms |
|---|---|
| none | 59 / 7% unsaved; 43 / 108; 44 / 104 |
| strain | 42 / 128; 42 / 95; 44 / 106 |
| all | 42 / 97.5; 52 / 2% unsaved; 50 / 186 |

So all four together save 1% of the CPU on a calm host and up to 10% on a restless one. **No gain showed under withheld processors,** where every variant took about 22 CPU s.
Those runs still had the admission window that took pauses for overloads. Both targets were missed.

In the calmest round p50 / p99 were 16.0 / 19.0, 16.6 / 19.8 and 26.6 / 29.6 in the three regions. Of b's 4.6 ms over its floor, the means were: 2.0 for two trips' jitter and hand-offs
and the wait for a cut, 0.23 for the sync, 0.53 for the notary, 0.25 for the second signature, 0.45 for applying, 0.3 for batching and the reply, and about 0.9 in the client and its socket.

## The core's lock
`BenchmarkCore` took 1,200 ns a command at 600,000/s on a host that withheld a third of the time. In its profile the id window was about 400 ns, the tree's nodes 200 and signing 100.
A batch's heads are now summed before the lock, first copies are checked only by their receivers, and a batch that went into the log whole is placed with no look-up.

One CRC of each batch stays under the lock. We took it out, since the store checks what it copies. But the store can only stop the node, where the voter starts again from its disk
and raises `memory_damaged`. `TestAVoterDropsItsChangedBatchAndSaysSo` showed that, and the check came back.

## Wrong guesses
- That packets and their wake-ups were a tenth of a voter. In a later profile on a busy host, the clients' sockets took 25%, the feed 13%, and all steps of the core with their sends 13%.
- That a link's window should grow once it is half full. In the links' simulator, a step from 14 to 330 MB/s still had a p90 of 19 ms in its first 400 ms, so that was taken out.

## Not shown
On a busy host each change of thread costs about a millisecond on average. One reason may be in Go's runtime: one thread at a time waits for the network, and one at a time is woken to look for work.
If the host withholds that thread, the whole process may wait, however many processors are free. Fewer threads would test that.
