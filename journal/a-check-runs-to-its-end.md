# A file's check runs to its end, or refuses

## Problem
Model testers made 02f908de pay wrongly in three ways, each with exit code 0. In each a check stopped at a bound, or guessed, and the file was then paid:
[32 look-ups](bugs/yen-after-32-look-ups.md), [six readings](bugs/commas-that-cancel.md), and [a last reference that looked like the others](bugs/cut-last-reference.md).

## The bounds
| Bound | Now |
|---|---|
| 32 look-ups of accounts | It holds only for a line that names its asset to the ledger, or whose amount is the same in any asset. All others are looked up, 32 at a time. |
| Six readings with another amount | Gone. |
| Four joined commas in one reading | Gone. A search that passes 128 steps remembers where it has been, and one that passes 65,536 refuses the row. |
| The newest 256 batches | A new query pages through all. Until `tally upgrade finish` only the newest 256 can be listed. |
| 50 title lines, the sizes of lines and files, five standstills | These refused already. |
| The ledger's notes of payments with no reference | They are forgotten for room, and a line is then paid. To refuse would need a new waiver for every file of a busy owner. The promises name it. |

Looking every account up would have deleted the assumption of one asset, at a round trip for each of a million payers. It was not built.

## Commas
Slips cancel only if one reading is lower than its row and something else is higher: another row's reading, or a row that is lost.

| Rule | Honest files refused, of the typist's 20,000 |
|---|---|
| 02f908de | 1.8% |
| A lower and a higher reading in two rows | 2.0%, and a slip can still cancel against a lost row |
| Any lower reading | 4.6% |
| A lower reading whose accounts exist (built, with the rule for two rows) | 3.35% |
| The same, but not for a text such as `INV-1,1200`, whose comma neither groups digits nor marks decimals. It was built first, and [paid wrongly](bugs/comma-between-two-numbers.md) | 3.0% |

The first three figures are from the study that proposed the cure, with a ledger that has every account. The last two have the typist's accounts and their fragments.
The aim was 2.5%, and it is missed. About half of what the rule adds is `100,101,500,410` in a ledger that has the accounts 101 and 101500, which is the careless row byte for byte.
To pass readings that have no reference, or an amount with words, would refuse fewer, and pay wrongly in a rarer case. Neither was built.

The rule for two rows leaves out a reading that has no reference and whose accounts do not exist. Otherwise `100,101,250,17` and `100,101,250,417` would refuse a plain file of four columns.
An account that is opened later can make a second run refuse a file that the first took. It never reads it otherwise, and quotes do not change a batch's file.

## A cut last reference
Paying the short reference and catching the long one later cannot work, since the short one may be another bill's. So a last row that ends in its reference, or in that and a comma, needs its line end.
That refuses whole files of programs that write no last line end, if they use `--total`.
