# Sharing a node among its callers

At 536a348 one caller could stop a cluster: 32 requests of empty commands took a voter past 4 GB, 1,000 unread history pages took 3.1 GB,
500 unfinished bodies 2.6 GB, and 4,500 bare sockets killed it as a failed disk. Each limit was per connection or per request, and their product was never bounded.

## One rule

Everything is charged to a name before it exists. A name may hold twice what it leaves free, the rule that streams already had.
By itself that fails with several greedy names, since each leaves a third: five leave 0.4%. So an eighth of each pool is kept for names that hold under a 64th.

| option | why not |
|---|---|
| A fixed quota for each name | One gateway under one name is the usual client, and would get a sliver. |
| Queue until there is room | The queue is the memory that ran out, and a modest caller waits behind it. |
| Reserve the largest answer for each read | 6 MB a call allows 48 balance reads at once on a 2 GiB node. Answers are charged as they are built instead. |
| Limits in each handler | Every new handler would have to remember. The gate sits outside, on the body, the codec and the stream. |

The decoder is the multiplier that sizes hide: two bytes of an empty command become about 150. The codec counts elements on the wire first.

## Strangers

Refusing new connections when the handshake places are full lets idle sockets lock out the other voters. A newcomer displaces somebody instead:
from the host that has most, and the silent before those that have begun a handshake.

## Time

Memory was the easy half. Go preempts after 10 ms and looks at the network only when a thread is idle, so on few threads any long burst delays every command.
Long reads therefore book slices of 0.4 ms on a schedule. They hold no lock while they run, so one that waits for the archive stalls nobody.

I expected quick refusals to be enough. They were not: a refusal costs some 50 µs, and 10,000 at once are half a second.
So a name that is over its share has its connections read slowly, where waiting holds no state.

## Measured

`BenchmarkBesideAbuse` in `internal/api/gate` sets each abuse, at ten times its first size, on two voters with 2 GiB and 4,096 files, while
`tally bench` submits 500 commands a second for 8 s. The goal is a p99 at most 5 ms above the usual.

The first figures were 74 ms for all abuses at once on four threads, 560 on one, and up to 22 for one abuse. Most of that was the benchmark: the abusers shared
the voters' cores. With cores set apart, the same build had 11.4. Execution traces then showed four causes.

| what the trace showed | cause | change |
|---|---|---|
| A voter used 2.9 of its 4 cores | Long reads, braked names and each host's handshakes had a share each, and the shares added up | One schedule with a quarter of the cores, on which each name has a few places: 2.0 cores |
| Copies of 25 ms that nothing could preempt, while the collector waited | Unread answers over frames piled up in one growing buffer | A list of buffers |
| 700 goroutines in the run queues | The brake sat under TLS, and one record holds 500 calls over HTTP/2 | The brake sits above TLS: about 100 |
| 869 there in the first 100 ms of unread frames | Every call was started before the first had run far enough to be braked | The reader yields after eight: 58 |

The average was right all along, and the bursts were the harm: Go's run queues have no priorities. The single schedule alone gave no gain that stood out.
To brake above TLS, net/http is given a connection that it takes for unencrypted. That also removed the guess at whether bytes were calls or bodies.

These are p99 in ms on a quiet 32-core VM with four cores for each voter, one run each, before the last of the four changes.

| abuse | before | after three changes |
|---|---|---|
| none | | 2.9 |
| empty commands | | 3.1 |
| bare connections | | 2.9 |
| unfinished bodies | 2.8 | 3.2 |
| unread tails | | 3.9 |
| unread pages | | 4.1 |
| history readers | | 5.2 |
| unread pages over frames | 9.2 | **63** |
| all at once | 11.4 | 4.3 |

The 63 led to the fourth change. It did not recur in a traced run, which showed the 869 goroutines and a wait of 20 ms, so that this was its cause is an inference.
With that change, on 18 cores of a busy VM, unread frames had 4.9 and 4.3, and all at once 6.4, beside 4.5 with no abuse. No voter passed 1.3 GiB or exited.

Handshakes at first waited on that schedule too, one for each host at a time, and the figures above are with that. The test of every abuse at once then failed
on busy cores: an honest handshake stood behind its host's others, each of which waited a whole round. They have their own rate again, and only push other work back.
That gave the gain back, and **the goal is missed**. On the quiet VM the final code had 2.7 and 2.5 with no abuse, 15.4 and 9.6 for all at once, and 5.6 and 9.0 for unread frames.
Unread pages had 4.6, unfinished bodies 2.8, history readers 4.1 and unread tails 5.4. With a load average of 480 the first three were 7.2, 15 and 19.5.
The next thing to try is to let a host's first few handshakes pass, and have only the rest take turns.

A voter with one core misses it by far: 108 for all at once, against 2.4. Its collections take 75 to 85 ms there, with no other core to run on.

Two earlier tries lost. The first brake read bodies as slowly as calls, so only 63 of 640 oversized requests had their refusal within the run.
Halving the callers' memory gave no gain that stood out of the noise, and was dropped.
