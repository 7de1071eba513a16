# Settlement cycles

A clearing house had to work out its legs itself. Nothing stopped it from settling a range twice, and a member saw the result as "another name's legs, or holds that expired", with no reference.

## What there is to settle

A transfer moves its asset at once. So legs that "settle" a net position in the same asset either pay everything a second time, or undo the day. The first sketch did the former.
A cycle therefore has two assets. Members pay each other on credit in one, and the legs pay the positions in the other and give the first back.

## Never twice

| Option | Verdict |
|---|---|
| Legs under a reference that is made of the range | It stops the same range, but not one that overlaps it. |
| `tally net` looks for earlier settlements in the log | Two runs can race, and a file can be settled later. |
| **The ledger keeps where each asset's last cycle ended** | Chosen: one row for each asset. It also stops a gap, whose payments would never be settled. Only the issuer may move it, or any member could block the house with an empty cycle. |

## What a member sees

An entry's hash covers its command whole, so a member cannot be shown the reference of legs without their other accounts.

| Option | Verdict |
|---|---|
| Show the legs to their parties | Every member would learn the others' positions. |
| Two voters' word for the reference | It is in no saved statement, stream or branch. |
| Put the reference in the result, which can be proved alone | It changes links, branches and the checks in four languages. |
| A transfer for each member, through the house | It is not all or nothing. |
| **Store the legs with one command, and book them with a second that names no account** | Chosen. The second is an ordinary shown entry, so statements, streams, branches, exports and all clients show its reference with no change. |

## The proof

| Option | Verdict |
|---|---|
| Each account's balance at the two ends | It is small, but no state proves an old balance, so each account needs a walk of its history, and issues and earlier settlements must be taken out again. |
| The range's lines without its entries | It is about half the size and shows less. But lines cannot tell a payment from an issue inside one `legs`, so a leg of one cent to an issuing account would hide a payment. |
| **All accounts, and the range as the tail proves it** | Chosen. It reuses the tail's checks. The file states no result, so nothing in it can disagree with its evidence. |

Positions are summed in 128 bits: legs that need no funds can pay 2⁶² back and forth, and an overflow that stopped the run would let two members block every cycle.

## Speed

`go test -run XXX -bench 'BenchmarkNet$' -benchtime 1x ./internal/ops/cli -netted 10000000` has ten million transfers among a million accounts of ten members.
One run, on twelve cores of a 2.8 GHz Xeon that the cluster shared, with data in memory. So it is an indication.

| | |
|---|---|
| `tally net` | 11.9 s |
| with its proof, of 1.7 GB | 11.4 s |
| `tally verify` | 8.0 s |

The work is hashing, so the range is read as streams of 65,536 entries, one for each processor up to 16. A single stream was not measured.
