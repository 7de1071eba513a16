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
So a name that is over its share has its connections read 512 bytes at a time, under TLS, where waiting holds no state.

## Measured

`BenchmarkBesideAbuse` in `internal/api/gate` sets each abuse, at ten times its first size, on two voters with 2 GiB and 4,096 files, while
`tally bench` submits 500 commands a second. These are single runs of 8 s on a 32-core VM that other work kept busy, with the abusers on it too.
The table gives p99 in milliseconds. The last column is from after tails and writes were booked at their true cost, with the machine busier.

| abuse | one thread, refusals only | one thread, first brake | four threads, present brake | the same, later |
|---|---|---|---|---|
| none | 4.3 | 8.3 | 2.6 | |
| empty commands | 47 | 15 | 2.7 | |
| bare connections | 40 | 22 | 2.5 | |
| history readers | 47 | 37 | 5.5 | |
| unfinished bodies | 124 | 146 | 14 | 6.4 |
| unread tails | 74 | 139 | 22 | 7.7 |
| unread pages | 112 | 150 | 11 | 9.9 |
| unread pages over frames | 327 | 63 | 10 | 14 |
| all at once | 2,486 | 560 | 74 | 73 |

No voter passed 1.6 GiB or exited. The goal of 5 ms more at most is missed for the unread pages, for all at once, and on one thread.
On one thread, traces showed collections of 50 to 170 ms and a file opened for each entry of a history page. The cause on four threads was not traced.

Two tries lost. The first brake read bodies as slowly as calls, so only 63 of 640 oversized requests had their refusal within the run; it now tells the two apart.
Halving the callers' memory gave no gain that stood out of the noise, and was dropped.
