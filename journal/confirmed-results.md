# Confirming results and rows between state hashes

## The problem

A certificate covers entries, and a state hash covers results and rows about a second later. In between, every answer was one node's word
([K11](bugs/K11.md), [K12](bugs/K12.md)). A learner could show a balance from before the last payment, and a voter with a bad build or a flipped bit could
call a booked transfer an overdraft. Waiting for the state hash took 940 ms after one's own write, and asking a voter about each read would have three nodes serve what hundreds do.

The aims were a proof from any learner within 100 ms of a write, a confirmed result within 15 ms of its receipt, and a few hundred nanoseconds a command.

Results were the easy half. The store already keeps a tree of them, whose root can be had at any size, so two signatures of that root prove every result and line.
The hard half is that a row is the *newest*: that is a proof that something did not happen.

## Options for rows

Only the last two were built. The other costs are counted, for 40,000 commands/s on a million accounts with a skew of 1.1, which writes about 600 different rows in 16 ms.

| option | cost | why it lost |
|---|---|---|
| Hash the tables' own trees every block | about 17 hashes a row, more with more accounts, and a copy of each page on the applying goroutine | Every learner pays, read or not. It needs a snapshot at a size that voters agree on beforehand. |
| A sorted tree of each block's rows | 2 hashes a row | "Newest" is an absence from every block since the state hash: up to 120 paths, about 40 KB for each of an account's three rows. An absence shows two neighbours' keys. |
| Those trees merged in tiers | about 6 hashes a row | Still some 25 paths. |
| A hash chain for each bucket of slots | about 4.5 hashes a row | A busy account's chain is in the proof of everyone in its bucket, and the number of buckets must follow the rate. |
| Voters sign rows that learners ask for | nothing until a read | The voters' load follows the reads, and a learner that is cut off has nothing. |
| Put the signatures in the log | no new messages | One more round of consensus before any proof, and the receipt's wait would be a whole commit. |
| One sparse tree of the rows written since each checkpoint, a node for each row | 4.6 µs a command, measured | The garbage collector and misses in the cache took seven times as long as the hashes. |
| **The same, with its lowest two levels packed** | 2.2 µs a command, measured | |

The tree is keyed by slot, so it has a fixed shape, and an absence shows no key or value. It is a function of the log alone, so any node can make it at any size,
and two voters need not cut their blocks alike. A learner hashes only when it is read from, and then only what changed since its last read.
Starting afresh at each checkpoint keeps it small. A statement lists four such spans, so that a learner whose own state hash is a few seconds late can still reach back to it.

**The first guess was wrong.** Counting hashes gave 500 to 700 ns a command, and the hashes do take about that. Memory was the rest. The aim of a few hundred is missed.

| CPU time a command, from profiles of `BenchmarkChanges` on a busy host, skewed, hashed every 16 ms | 40,000/s | 450,000/s |
|---|---|---|
| copying its rows, on the applying goroutine | 0.15 µs | 0.15 µs |
| hashing them, beside it | 2.6 µs | 1.9 µs |
| of which SHA-256 | 0.7 µs | 0.3 µs |
| collecting the garbage | 0.3 µs | 0.3 µs |

At 450,000 commands/s that is about one core on each voter, on one goroutine, and more if the traffic is even. Nothing waits for it but reads of rows: a slow round only covers more entries.
Two steps are left, and neither changes the format: hash the root's subtrees side by side, and change the tree in place with an undo list, as the tables' own trees do.

## Getting two signatures

| option | why it lost |
|---|---|
| The sealer asks at each block's end | A round trip of 12 to 28 ms, where one way will do. |
| Sign at sizes that the log fixes | Voters merge blocks differently, and an entry to mark each would wait for consensus. |
| Carry it in the next sealed block | It waits for that block, up to 200 ms in an idle log, and changes what the three voters must code alike. |

So each voter signs whatever size it has reached and tells both others, and whoever needs an attestation makes the same statement at the peer's size and countersigns.
Results go after every block, and rows every 32 ms. A learner checks two signatures for each attestation, about 40 times a second.

- Each signature says how many spans it covers. A voter that has just started from a snapshot knows fewer, and with the third down nothing would be attested until four checkpoints had passed.
- Statements take the newest link between two voters, whichever end opened it. On the caller's own link, a voter that had restarted would hear nothing until its peers dialled again, up to 2 s later.
- Different results stop a learner at once. Different rows only stop it from serving them, since a later build may write a row that it leaves unchanged. The state hash judges that.
- A learner asks for attestations, and is never just sent them. A build that cannot read them must still reach the entry that tells it to stop.

## Receipts

A checksum from the second voter, with the first voter's word that it matched, would have saved the client two signature checks for each block. It was not taken,
because one voter could then still confirm anything, and a bit that flips after the comparison would pass. A second call for the confirmation would cost a distant client a round trip, so it comes on the same stream.

With round trips of 12, 22 and 28 ms, the wait cannot be under 12 ms at the follower nearest the leader: it holds the certificate 6 ms before the leader does, and the leader's word takes 6 ms more.

## The first measurement

`steady.json` in memory on a quiet machine of 32 cores, three runs in turn with 9981875a. The new build also had notaries, and the host was busy in its third run.

| | 9981875a | with attestations |
|---|---|---|
| receipts at p99, ms | 31.8, 29.0, 31.9 | 32.8, 33.2, 43.6 |
| reading one's own write at p99, ms | | 41.0, 42.4, 49.9 |
| the wait for a confirmed result at p99, ms | | 16.0, 16.1, 19.1 |
| a voter's CPU, s | 61 | 77 |
| a voter's and a learner's memory, MB | 900, 290 | 1,100, 385 |

So the wait missed its 15 ms. Four things were then changed together, from reading the code:

- Results had gone at most once a millisecond. Blocks come at that very pace, and Go's timers can be a millisecond late, so the pause added up to 2 ms and saved little.
- A receipt could wait for the lock under which the same statement's rows were being hashed.
- A voter had countersigned, and checked the peer's signature of, every statement while any receipt waited. It now signs only one that covers a receipt, and leaves the check to the client.
- Rows had been hashed every 16 ms. Reading one's own write had 50 ms to spare.

## The second measurement

The same machine and method. The four changes were measured together with the client's proved reads, at b3ab8e74 against 01cb843b.
They took a voter from 78 to 75 CPU seconds, and left the wait's p99 where it was: 15.9, 16.3, 16.2 before, and 15.8, 16.6, 16.0 after. So the guess that the pause made it miss was wrong.
Reading one's own write rose from 43, 43, 49 to 75, 76, 73, since it is now proved.

| p99 in ms, three runs in turn | 9981875a | with notaries and confirmed results |
|---|---|---|
| `steady`, receipts (653ffd36) | 30.4, 29.5, 29.0 | 33.7, 34.1, 33.3 |
| its median | 17.2, 16.9, 16.7 | 19.3, 19.4, 19.1 |
| its reads | 6.2, 5.6, 5.5 | 10.9, 11.6, 12.1 |
| voter a's CPU, s | 64.5, 63.5, 61.9 | 75.2, 76.1, 76.2 |
| `steady` with b down (54147acc) | 41.5, 42.9, 38.6 | 52.9 (busy host), 41.5, 42.2 |
| `failover` (54147acc) | 41.3, 39.7, 40.5 | 68.8 (busy host), 46.0, 45.9 |
| `failover` on a host that was busy throughout (3db6147c) | never, 62.4, 55.9 | never, 66.3, 55.1 |

"Never" means that over 1% of the commands were not saved. The notaries' share and the attestations' were not measured apart.

## What is left

- An attestation is not stored. A learner that restarts needs the voters for its barrier anyway.
- A span's path shows which ranges of slots were written, down to single slots beside the reader's own.
- Statements between voters travel over TCP, so a lost packet delays a confirmation unless the third voter's comes first.
