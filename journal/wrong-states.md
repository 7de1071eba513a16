# Faults of a state machine, and reads that only look fresh

## A slow query on a voter

One client's query of 200 ms at each voter took submit p99 from 28 to 205 ms, since `Apply` may not run beside `Query`.

| Option | Why not |
|---|---|
| Refuse queries on voters | A cluster of three voters alone could not be read. |
| Make a second copy once a query has been slow | The first slow query still stalls receipts, and one that hangs stalls them for good. |
| Query a frozen snapshot | A snapshot is bytes, and `Query` needs the machine. |
| **A second copy, made by the first query and brought up to date by each** | It doubles a queried voter's memory. The ledger declares itself quick, and does without. |

The copy replays the stored log and compares each outcome, so it costs nothing while nobody asks. The test holds a query open on all three voters and gets its receipts.

## States that differ

With three different hashes, every node used to go on answering from its own state. Now two different hashes with no third refuse
reads at once, and commands once that has lasted. In the usual case the third hash comes within milliseconds.

Having every voter rebuild on a dispute looked like a free cure for a flipped bit. It would destroy the only good state when the machine
has read a clock, so a person chooses. `tally state adopt` runs on a stopped node, because a halted replica has stopped its voter and feed too.
Installing a peer's snapshot in the usual way would have dropped the node's log, and doing so on each voter in turn would leave one copy.
So the log stays, and only the results are replaced.

## Log time from the future

After the voters' clocks were 8 h ahead for 3 s, a learner that was cut off passed a staleness limit of 1 s. Log time never goes back, so its age was negative.

Refusing a negative age is not enough: as the true time passes the frozen one, the age looks right for one window. Measuring staleness by
barriers alone needs no clock, but would refuse a limit of an hour as soon as the voters are down. So a node uses log time until it has
seen that over a second ahead, and barriers from then until log time moves on. It also counts the time since its last block.

One case is left: a node that first gets the frozen certificate, or restarts on it, just as its time comes true. It can be wrong for one window of the limit.

## A barrier that the client checks

A client's own nonce in the log would let any client write 16 bytes for each read. A node instead hashes the challenges of one round into a
tree, and logs the start of the root as it would its own nonce. The log grows as before, and a read costs one more call to the same node.
