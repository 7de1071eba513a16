# Learners on weak hosts

## The problem
With [400 learners on separate VMs](where-the-time-goes.md), the median lag grew to 32 s, on calm hosts too. Slow learners took in 70 MB/s, stored 20, and stood still for seconds.

The simulation in `feed/route` had no processors, so it could show none of that. Now each learner may have a host: two processors, pauses of 5 to 100 ms in the shares that those VMs lost, and sockets that fill.
Its costs are fitted to that run: 9 ns for a byte in, 7 out, 16 to apply, and 40 µs a message. A relay then needs 1.67 cores, and the forest 94% of all that its hosts give it.
Figures are from single runs of that simulation unless stated, and lags are in ms.

With the old policy, 400 learners had a median lag of 440, 590, 1,090 and 1,630 after 3, 8, 12 and 16 s. One of eight with 60% withheld took in 58 MB/s and applied nothing for over 2 s.
As a real process on twelve shared cores, such a learner stood still for 4.2 s.

## The causes
| cause | now |
|---|---|
| A slow learner read all twenty stripes equally late, its children's too. Its parents then dropped chunks, and it asked for them again. | It mutes all but its children's stripe, and fetches ranges in order. |
| Nobody complained of it, since so many stripes were late. | It says in its report that it is muted. If it loses ground, the voters make it a leaf. |
| Each new leaf moved every relay that filled an earlier gap. | The keeper has it change places with the last relay. |
| The sealer ran ahead by what the heads applied in 300 ms. Where the way took longer, that shrank for ever. | A backlog's window is at least 450 ms of the log. |
| The sealer's budget forgot the log's growth whenever it waited for the heads. This was found by reading. | Half a second of it stays free. |
| A learner that waited behind a hole gave up parity, and so met more holes. | Only its own queue or a wide gap makes it lean. |
| The usual delay of a stripe crept up with a queue that grew slowly, and hid it. | It rises by 5 ms a second at most. |
| **Ranges overlapped.** See below. | They end where they were asked to. |

## The waste that the simulation first missed
With all but the last row, 160 simulated learners kept a median lag of 220. Forty on VMs still failed: the weak ones took in 93 MB/s and stored 32, and the others sent 73.

A range ran on to the next certificate, and the one after it began there. That fits only if both peers have the same certificates. But a learner stores only those at which its own log stood,
3 MB apart once it merges blocks. So ranges from twenty peers overlapped and left gaps, and each gap ran on again. Serving that put the parents behind, whose certificates then thinned too.
The simulated nodes had all had every certificate. With their own, forty of them showed the same figures:

| 13 s after a hold of 1.25 s | the weakest take in, apply, MB/s | calm ones send | median lag |
|---|---|---|---|
| ranges run on to a certificate | 95, 6 | 68 | 9,100 and rising by 600 a second |
| exact ranges | 40, 44 | 53 | 2,900, about level |
| exact ranges, at 85% of the costs | 50, 40 (11 s after) | 57 | 100 |

An exact range may end with a tail that has no certificate. If a chain with such a tail fails, nobody can be blamed, so the learner goes back to whole ranges for ten minutes.
Only the range that holds the log up is asked of another peer when it is late.

## Tried, and not kept
| design | result |
|---|---|
| Children leave a parent whose log lags, for any other of their parents ([patch](weak-hosts.moves.patch)) | It collapsed in 10 s. Nothing bounded the depth of the trees, the way grew longer, and the sealer's window shrank to nothing. Relays fell back on the voters, which sent up to five times the log. |
| Muting whenever all stripes queue | In a backlog on narrow links 80 of 100 muted together, and then nobody had the log. |
| Telling one's own queue from the forest's by the parents' sizes | A weak head that holds all others up sees the same as a learner in a forest that is slow everywhere. So each learner now tells its children its delay. |
| Muting for any gap over 16 MB | On links of 1.5 times the log, catching up took 6.3 s against 4.4. Stripes spread the load better than ranges. |
| More parity in a backlog | With 17, 18 and 20 chunks, nine in ten were within 250 ms after about 7, 8 and 8 s, and more relays were relieved. |
| A window of 500 ms for all blocks | No gain on weak hosts, and a herd on narrow links never caught up. |
| A higher floor for a muted learner's ranges | No gain. |

## On real processes
A quiet 32-core machine ran `weak-learner` three times on each build, in turn. Staleness at p99 was 255, 284 and 251 ms at dc8fadfd, and 168, 162 and 226 at 2218b159. A hundred commits lie between the two.

## What is left
- At the measured costs a forest of forty only holds its ground after a hold. It needs the learner to be cheaper, or fewer bytes.
- A learner whose host withholds over half cannot keep up even as a leaf. It lags, and harms nobody.
- A real process with 75% withheld had applied at its own pace, with no waste, and the others stayed within 225 ms. But it never muted, since only its applying was slow. That rule came last, and is tested only in the simulation.

## The bytes' way through a learner
Chunks that it does not relay are no longer hashed, since the certificate covers them, and each is read into its place in the block. If a block fails, its chunks are checked then, which finds the relay.
A model's review found that the seal then no longer vouched for a block of a retired epoch, so such a block's chunks are checked first.

Side by side in one cluster of four at 40,000 commands/s, on shared cores, two old learners took 0.85 and 0.88 core and two new ones 0.82 and 0.81. In the run before, with blocks of 8 ms, they took 0.80 and 0.85 against 0.80 and 0.81.
Reading the stripes fell from 28% of a learner to 23%, of which a quarter is the hashing of entries. Blocks of 16 ms in place of 8 showed no gain beyond the noise there.
