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

