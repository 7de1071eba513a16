# Named batches, and holds that have names

## The problem

`tally bulk` guessed from account histories whether a line had been paid. That took 4,000 lines and was behind a fifth of the known issues: a line with a reference repeated a payment by hand,
and a busy account hid a paid line. A spreadsheet that turned the reference `000417` into `417` had a whole file paid again, with exit code 0. In ISO 20022, Stripe and TigerBeetle the sender names the payment.

A prototype and a model clerk, who kills runs, edits files and pays some lines by hand, gave these counts of stories that paid twice, out of 20,000:

| Scheme | Paid twice |
|---|---|
| A reference from the batch's name and the line's number | 19,451 |
| A reference from the name and the contents | 16,768 |
| Batches without a chain | 11,911 |
| Batches without comparing other payments | 2,191 |
| Identity, chain, turn and comparison | 0 |

So version 4 has those four rules. It departs from the prototype in the ways below. [The docs](../spec/ledger-formats.md#batches) have the rules.

## A list, and no row to look up

The prototype kept each line among the references, under its name and its count among equal lines. It needed a rule by which a booked line takes the count of a refused equal, and its rows were forgotten with the references:
with jumps of 100 days, 11,341 stories could not finish. It could also not say which paid line had changed.

The chain already shows that the sender knows exactly what is booked, and the turn takes each line once. So the ledger never has to look a line up by its name. A batch's lines are now a list that only grows.
The sender pages through it and takes one line out of its file for each row. A row with no match is the changed line, and its entry says what it was. The count among equal lines is gone from the format.

The list is apart from the references, which can therefore move to disk alone. Nothing in it is forgotten by age, so there is no timer, and a batch finishes years later.
An open batch's list is never forgotten. It needs a bound that refuses, and a bound for each name would let a hundred names take 70 GB, while one for all would let one name take it all.
The rule is that a name must leave as much free as it holds. Undated references have the same rule.

## The turn

A line must follow the one before. Two looser rules were considered, to spare entries that arrive out of turn when the lead moves. Parking an early line in the ledger would book it in another line's entry, with no receipt or memo of its own.
Letting lines pass unless they name a dependency needs the sender to know the funds, which was the old planner, and let a later debit starve an earlier one. The voters keep one stream in order across a move, so the sender stays on one stream.

## Comparing contents

A plain transfer has no name, and must keep working. The prototype noted other payments only while a batch was open, so a payment by hand before the batch went unnoticed, which 9981875a caught.
Version 4 notes every payment. One rule covers hand payments, legs, holds, other batches and the earlier versions' files: equal accounts and amount stop a line, unless both have references.

`--again` as a flag in the ledger was a wrong first idea. A payroll script always gives it, and would then repeat a payment that was made by hand during an interruption. The waiver is an index, and never covers what comes later.
A window of some days was dropped too. It would let last month's file pass with one line mended, while the unchanged file is stopped.

What it costs, from `go test ./ledger -run '^$' -bench Notes -benchtime 1x -accounts 1000000`: a million accounts drawn by Zipf's law, nearly all payments distinct, the notes at their bound.
The host was busy, with a load of 70 to 190 on 32 cores, so read the ratios. Each range is of three runs in turn, or two for the first try.

| A plain transfer | ns to apply | ns to hash | Memory |
|---|---|---|---|
| Version 3, no note | 503 to 649 | 352 to 477 | |
| First try: a row, and an index of all rows | 1,597 to 1,679, against 570 | 577 to 591, against 410 | 49 MB |
| **A row only** | 660 to 911 | 395 to 552 | 36 MB |
| The same, of an owner that has sent a batch | 1,334 to 1,776 | 401 to 572 | 48 MB |
| A line of a batch | 2,593 to 3,915 | 574 to 835 | 46 bytes each |

The first try nearly tripled the cost. I had guessed 50 to 100 ns for an index; entering a key and dropping the oldest each miss the cache two or three times.
Now a payment by hand only appends 32 bytes, with a key from two AES blocks, and an owner's rows are indexed when one of its lines is first compared. That is about 0.25 µs more on that host:
1% of a core at 40,000 a second, and 11% at 450,000. Memory does not depend on the rate.

The price is one wait. If an owner has a million payments noted, its first comparison on each node took 270 to 360 ms on that host, and commands wait for it. From then on its rows are indexed a block at a time,
so that it does not wait before every file. A lower `payments` bound shortens the wait in proportion.

Raising the references' window for notes was not tried: at 40,000 a second plain transfers would have pushed references out twice as fast. Payments by hand have a pool of their own, in which the owner with the most loses first.
A clerk's few payments outlast any flood, and a program at full rate keeps its last 26 s.

## What 9981875a stopped

At first three of its stops were given up, each with an argument that no rule could keep it. [A test on a real cluster](testing-payments.md) paid twice by all three, and each argument held only for the ledger, not for the system.

| Case | The argument | The rule |
|---|---|---|
| A line repeats a payment by hand from before the upgrade | The state has no record of it, and a ledger that read the log would differ between nodes that have pruned. | The sender reads histories for the stretch of which the ledger has no notes. |
| A line of a new batch repeats a payment from a quiet account, which a busy owner's bound has forgotten | A forgotten payment looks like none. | The same. |
| The second release's `tally bulk` sends a file again | Version 3 knew its first command by a memo of 41 bytes, and so denied honest opens. The ledger sees no memo. | The voter that takes the command sees it, and turns it away by its text. |

9981875a's own `tally bulk` also sent a file with ids to version 4, since the query by which it compares lines knew nothing of batches. That query is now refused.

The reading is 180 lines, where the old search had 590, because it decides nothing else. It can only stop a line, and never has to tell a batch's own lines from others, since it looks only before the batch began.
A cluster that began under version 4 reads nothing until an owner's bound has forgotten a payment. Stopping each owner's first file after the upgrade would have been shorter, but would name no line, so everybody would add `--again`.

Its first limit listed 100,000 of a file's 149,999 paid lines, and taking those out would have paid the others again. A search that has found a line now goes further back by twice the file's length, and says if it still has not reached the end.
Pages of 1,000 movements made the run's last question time out on a slow line, so they start at 100 and grow while they are quick.

Where 9981875a could read neither account's history to its end, it asked for `--new` for a line without a reference. At first we let such a run go on, reasoning that the stop would come for every file of that owner, and that every script would then give `--again`.
But that paid twice where the release had asked. The run now stops, and names a `--waive-before` at the first noted payment. After an upgrade that index never moves, so a script can keep it and lose no later protection.
An owner whose bound keeps forgetting payments must give references, raise the bound, or answer for each file. The archive gets a time and no more. Leaving it out was the first try, and paid a line twice once the voters had pruned.
The price is 3.3 s before each new file from an account with over 100,000 movements, on a host with a load of 200, and up to 5 s for the archive.

A spreadsheet's `417` for `000417` was at first stopped only by the chain, so under another name the file was paid again. Making the two one reference would turn another supplier's `417` into `reference_reused`,
and counting numbers as no references would stop every second equal invoice. So the line's other spellings are looked up, and must have booked the same command. A bit for each length that the owner has used keeps that to no look-up, or a few.

A batch that has begun does stop when payments since then are forgotten, since the gap is then known and short. At first that was checked only when a run began, so that a file could finish beside a stream of transfers of the same owner.
The model clerk then paid twice: a line was paid by hand, that payment was forgotten, and a line that had long been on its way was booked. Each line now checks it, and such an owner must waive what is forgotten.
The message offers the index up to which it has just compared. It first offered the last forgotten entry, which was outdated by the next run as long as the owner went on paying.

## Holds

A successor gives a lost entry's index to another, so a `post` by index paid another hold's payee. A new hold answers only to its placer and reference.
Making up a reference for a hold that has none was rejected: a program that gives none posts by index, so it would reserve funds and then fail to post them. It now fails before anything is held.

To prove a hold or mandate, or that there is none, each has a row under a hash that the reader can compute. Linking each row to the next key would show a stranger the neighbour's amounts, so the links are a table of their own, as the accounts' gaps are.
The working tables are not provable, and making them so would change the hashes of old logs, so the provable rows are a second table. Old holds kept only a keyed hash of their references. They have rows under their indexes,
and one more row says that a placer has such holds, or a node could prove one absent by its reference.
