# Postings, lists of accounts, and an export to PostgreSQL

## The problem

No query spanned accounts. Finding the payments over an amount with `tally tail --json` and `jq` took 42 s for 34 s of traffic.
That output had no postings, so a reader had to repeat the ledger's rules for posts and expiries.

Options marked **counted** were not built. Unless a row says otherwise, figures are from a shared 32-core VM with a load between 80 and 200, so only their proportions mean much.

## Postings

Every entry's outcome already has its proved lines, so postings are read off those, by one function for nodes and clients. Legs are the exception:
their lines are net, and "who paid whom" needs each leg, so their amounts come from the command.

A line lacks two things.

| to know | option | |
|---|---|---|
| the asset | Put it in each line | counted: bytes and hashing on every node, for each transfer |
| | **Prove the account's row once, and remember it** | chosen; a tail from the start learns assets from the opens, and asks nothing |
| the other side of a post, in a history | Show the other line | It has a stranger's balance. |
| | Find the hold in the history | A forgotten reference can be used again, so a liar could offer an older hold. |
| | Ask two voters | Every history with a post would need them, and a branch or a saved statement could not. |
| | **Put the XOR of the two accounts in the result's unused field** | chosen; no result grows, and transfers pay nothing |

## A trial balance at one index

| option | |
|---|---|
| Totals in the ledger's state | counted: work for each transfer, and none by owner |
| Two voters add up their tables | counted: a scan of every account on the voters, for any auditor |
| Pages at rising indexes, rolled forward by a tail | counted: memory for each account at the reader, and no client credential may tail |
| **A node keeps one state hash while the reader checks every row** | chosen |

A joint proof of consecutive rows costs 48 bytes and two hashes an account. A held state costs a node what is overwritten meanwhile, 40 MB a second at the full rate.
A million accounts took 3.8 s on three busy cores that also ran the cluster, before pages were read side by side. For one owner they took 10 s, since two voters confirm each part.
The owner's count alone would show a dropped account only at the last page, after the earlier ones had been believed.

At first a state lapsed after 500,000 entries, which is 12 s. A million accounts take 38 s on a line of 10 Mbit/s (counted), so such a reader could never finish.

| after 500,000 entries | |
|---|---|
| Hold the state for longer | counted: no bound on the memory |
| Go on at a later index, and undo the difference from a tail | A line has no `held`, credit or status from before it, and no client credential may tail. |
| Copy the tables when the listing begins | counted: 48 bytes an account for every listing, though most end in time |
| **Copy them then, and let the state go** | chosen: the cost stops growing. A list of 205,000 accounts summed to zero after 600,000 transfers during its reading. |

A read asks every node while it waits for a state hash, and each would then keep that state. So the first page is asked for twice.

## The export

One transaction at a time would be bound by one of the server's processes. So several connections copy stretches at once, and commit in turn.
Each moves the position only from where its own rows begin, which makes the tables a prefix of the log whatever is killed. A lock only spares a second export the wasted work.

Balances are a view of each account's newest posting. Updating a row for each posting would leave 80,000 dead rows a second (counted).
Account numbers are `numeric`, since half of them do not fit a `bigint`.

`BenchmarkBackfill`, with memos of 1 KB and a million accounts whose assets must all be proved:

| run | commands/s |
|---|---|
| three cores for the cluster, the export and the server, at a load of 80 | 17,600 |
| batches decoded side by side; all cores, at a load of 200 | 24,000 |
| the same on a quiet VM, three times | 32,500, 41,800 and 72,100 |
| those three, reading without storing | 103,000, 118,000 and 149,000 |
| a quiet VM with 4 connections, in turn with the next row | 43,500, 56,500 and 69,900 |
| with 8 connections, which is no clear gain, so the default stays 4 | 61,500, 75,800 and 71,800 |

Three more runs on all cores, did not end in the 25 or 58 s that they were given. The quiet runs rose from each to the next, probably as the VM's memory was first touched.
So the backfill misses its target of 100,000, and following a live log at 40,000 has not been run. At 8,000 it was one state hash behind.
In the first run a command cost the server about 30 µs of CPU. It cost the export 9 µs in pgx's encoding, 6.5 µs to prove assets, and 6 µs to check the tail.
Only the last is still serial, which would allow about 170,000 a second.

An owner's export has no tail, and reads each account's history to catch up, as `tally follow` does. With 25,000 accounts it at first had stored nothing after 90 s on three busy cores.
All pages together could have 8,192 movements, so each had one, and an account took about four calls before the first row.

| 25,000 accounts and 40,000 transfers, read without storing; one run each | first batch | all |
|---|---|---|
| pages of one movement | 67 s | 5,805 entries after 70 s, when it was stopped |
| **256 MB for all pages, sized by what movements weigh; no proofs kept; one read for an open of many** | 18 s | 18 s, with a heap of 60 MB |
| pages spilled to a file | counted: no fewer calls here, and a whole history on the reader's disk | |
| a node's scan of the log for the owner's lines | counted: a dropped line shows only at that account's next, after the rows between are stored | |

Over half of the learner's time now goes to inclusion proofs, mostly to hashing a tile's results again for one entry.
Reading a stretch of an owner's lines in one stream would end that, and needs [what branches lack too](branches.md#catching-up).
