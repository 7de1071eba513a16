# One budget for a client's copies, and long messages on a narrow link

## Problem
Each voter could receive 100 Mbit/s, through a queue of 50 ms that the kernel kept. `tally bench --rate 0 --size 1000000 --in-flight 32 --clients 3` ran beside single payments over JSON.
Every byte must reach each voter once, so the limit is 12.5 MB/s less the packets' headers. A fifth of that was saved.

In the router's model, a voter that refused as full without cutting its credit got 163 copies of each command. And where every node took a second to answer, each read was asked of all three.

## Steps
All processes shared two cores. Each row is one run of 10 to 30 s, so they are indications.

| build | MB/s saved | the client sends each byte | changes of term | a payment's median and longest, ms |
|---|---|---|---|---|
| before | 2.5 | 10 times | 23 | 1,507; 11,950 |
| a budget for copies | 5.3 | 2.5 | 18 | 334; 5,939 |
| and a long message is no silence | 10.7 | 1.3 | 1 | 191; 5,617 |
| and a window for large commands | 11.5 | 1.0 | 0 | 268; 625 |
| and the rules for many clients, below | **11.7** | 1.0 | **0** | 234; 735 |

**The first guess was that the client alone was at fault.** A trace showed that one command was enough. It takes 80 ms on such a link, and every status waits behind it.
Its sender withdrew its credit after 36 ms, since its peers had not said that they held the batch. If it led, they hedged after 14 ms.

### The budget
`client/budget.go` counts bytes, and 1 KiB more for each request. The options were:

| option | why not |
|---|---|
| A tenth of what is sent, and no more | A failover would move its backlog at a tenth of the rate. So the budget starts with half a second's answers, and a copy that wins pays for two. |
| A fixed size, such as a voter's 16 MiB | It is no limit at all for one of a crowd, or on a slow line. |
| So many copies of each command | Even one of each halves a full link. |

A copy that wins has not shown that it was needed: it passes the queue that the first one stands in. So its gain is taken back when the first is answered too.
The first version shrank the budget with the backlog as fast as winners paid into it, and the last 300 commands of 3,000 then went one every 200 ms.

### Long messages
A voter times each frame of 64 KiB or more as it comes in, and counts it if no single wait is over a third of the whole, since one long wait is a loss or a pause.
It tells its peers in its status. All three then add twice that time to `Silence`, `Patience` and `Keep`, from which the other limits are derived. The time halves twice a second.

- Counting arriving bytes as a sign of life mends only the receiver. The sender, and the third voter, need its word.
- The sender could divide the size by its link's rate, but that is known only over UDP, and only after a loss.
- Letting a status overtake a batch would not help: the cut behind it names that batch.

**The cost:** while large commands fill a link, a leader that hangs is replaced later, by twice a command's time on the link. One that is killed is still replaced at once.

### The window
Credit counts commands, and a voter needs about 40 large ones to learn their size. So it granted 3,276, took in 14 MB from its clients while its peers' lanes waited, and fell behind.
The client now keeps under way only 2.5 MiB of large commands, or three times what is saved in the time of its quickest receipt.

### Many clients
| MB/s saved | 10 clients | 32 clients |
|---|---|---|
| with the three changes above | 6.0, 6.4 | not run |
| a voter never refuses a stream's second command; pongs and races wait longer behind large commands | 8.6 | 6.6 |
| a new client's budget holds one large copy, and a spent one lets a hedge through every 8 s | 9.9 | 8.4 |

With the kernel's queue replaced by the lab's, `large-commands.json` saved 33 commands a second, of the 35 that its three lanes can carry, with no change of term.

### A slow line
A follower at 1 Mbit/s read an account with ten memos of 1 MB, which take 84 s. One run each:

| build | result |
|---|---|
| the budget alone | 6 of 11 lines after 230 s |
| it keeps the pages that it passes on its way back | 8 lines after 230 s |
| a hedge pays for its answer's true size, and a connection is closed if a long answer on it is no longer wanted | **all after 92 s,** with 11.4 MB read |

Nobody knows an answer's size when the hedge leaves, and a cancelled call's 2 MB still came down the line. After 35 s a read is hedged whatever has been spent, since a learner could send an endless trickle.

### The other languages
The Java, Python and Node clients sent each refused payment again after 20 ms, for as long as the voter kept its credit. They have the same budget for commands, with one trickle and no window.

## What is left
Each new client may waste its first large copy, so 32 that start together lose 2.5 s of such a link. They also judge a voter by pongs that wait in its queue.
Under rules 5 a voter does not tell its peers, so only its own limits stretch.
