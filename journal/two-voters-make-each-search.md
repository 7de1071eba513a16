# Two voters make each search

A model designed and built this. Costs are reasoned, but for the table under "What it costs".

## The problem

The ledger takes a voter's word that a reference is in no run. The other voters repeated each search, but passed what they could not repeat in 10 ms, which is routine after a restart. So [one false search booked a reference twice](bugs/false-search-passed.md).

A signer must refuse such a search. But a batch cannot leave its lane, and a slot that names it may already be decided. So a voter that refuses one batch votes for nothing after it, and beside a dead voter that stops all commands.

## Options

| Option | Verdict |
|---|---|
| Spent rows in every node's memory | They stopped a false search, and [bounded the references](references-that-last.md). |
| An unrepeated search counts as false | The prototype. It is safe, but one batch stops the log for as long as a wiped voter fetches, which is 44 minutes for each day of references. A disk that always takes over 10 ms never signs. |
| Search only as far as a peer has said that it can | That peer may die with the batch in flight. |
| Vote for the batch only once it has expired | The dead voter may have signed the slot that takes it. |
| A second makes every search before it is sealed | It ends every stop, and adds a round trip to every referenced payment of a healthy cluster. |
| **A second does so while any voter may be unable to** | Chosen. A healthy cluster pays 24 small calls a second. |

## What was built

- **One rule at the receiver.** The core gets a batch once two voters have made its search: this one, or the third when it is asked, or the one that seconded it. A check that misses the 10 ms goes on beside the link, and the batch reaches the core late.
- **Silence counts as lacking runs.** A voter that is down will lack its filters when it returns. A voter of 02f908de does not say how far it can search, so every search beside it is seconded, which also covers its passing of slow checks.
- **The mark is the entry's id,** a hash of the second's own answer, so a bit that flips later voids it. An attachment would count among those that a thin copy or a successor lacks, and a longer search would not parse at 02f908de.
- **Commands wait aside, before their senders are checked.** The first plan parted a batch as it was sealed. The entry with which a voter declares its lane free of a revoked key could then have overtaken that key's commands.
- **Admission parts its batches by stream,** since one call to the voter has one answer for many clients. Parting by each stretch of a stream would have let a series pass its own refusal.
- **A search stops short of runs that its checkers have yet to index,** while those stay in memory for 2 s more. Otherwise each new run would make some checks late.
- **Forgotten runs are left out of a check.** The maker may be behind, and a signer would wait for ever for a file that it has deleted.

## What it costs

While a voter is away, lacks runs or is of 02f908de, a referenced command waits for the question under way and then for its own, so for one or two round trips to the nearest voter with runs. With one voter away and another lacking runs it is refused, where it used to be booked on one voter's word.

`references.json` has a reference on each of 40,000 commands a second. 02f908de and b767fac2 ran it in turn, three times each, on a 32-core VM with data in memory. The second has all of this release's other fixes too. Nothing was refused, and every check held.

| ms | before | after |
|---|---|---|
| no fault, 20 s: p50 | 22.0, 20.8, 20.8 | 23.5, 20.8, 21.8 |
| p99 | 39.0, 36.7, 36.8 | 42.8, 37.2, 38.8 |
| 26 s, with c killed for 10 of them: p50 | 30.1, 21.6, 22.0 | 41.4, 41.4, 40.9 |
| p99 | 64.5, 46.1, 46.5 | **80.4, 80.2, 79.0** |

**So while a voter is away, referenced commands miss the 50 ms.** A healthy cluster's p99 rose by 2 ms, inside the earlier range. The host withheld 7% in the first run with a kill.
An earlier series, on a host that withheld 11 to 40%, is too uneven to compare: with a kill its p99s were 73, 114 and a run that refused 7% before, and 103, 119 and 440 after.

## What is left

- All commands wait if a batch was sealed while both peers could search, and then one dies and the other loses its runs or restarts. That lasts until either can search. Only seconding every search would end it.
- The same holds for any batch of a voter of 02f908de, beside one voter that is away and one that lacks runs.
- If the only other voter with runs is paused, the commands aside keep their room in the admission window for up to 3 s.
- A successor keeps its survivor's uncertified votes, and with them that voter's own last searches, which nobody may have repeated. An audit repeats them.
