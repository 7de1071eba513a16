# A file is paid by its references, and checked by its total

It replaces the comparison of contents in [named-batches](named-batches.md) and [bulk-sender](bulk-sender.md).

## Problem
The sender told a repeated payment by its accounts and amount, in the ledger's notes and in histories, with three waivers. The reader told a split
cell by guessing what looks like a sum. Eight open bugs lay there, four of which paid wrongly, and most rounds of fixes had bred new ones.
A model's review also found `$12.50` paying euros, and a guarded reference paying twice.

## Batches
1. More special cases. [brokers-2](bugs/brokers-2.md) needed the senders' clocks in the ledger, and [brokers-3](bugs/brokers-3.md) a list of unpaid lines. Not built.
2. Require references, and keep one waiver for the ledger's notes. A prototype did that in the sender alone, and paid no bill twice in 1,000 stories.
   But an earlier sender could still reopen a batch, and after an upgrade every payroll equalled last month's, which had no references, and needed the flag.
3. Require references, waive all that came before a batch, and put the rules in version 6 of the ledger. Built.
   A payment with no reference since the batch began still stops an equal line, which costs nothing: a new name is the way on.

Waiving the past also waived `417` against `000417`, which the notes had caught. So version 6 refuses a number with other zeros whatever it pays.

At b9b2d736 the model clerk told 20,000 fresh stories, and none paid a bill twice or wrongly: `go test ./internal/ops/bulk -run TestACarelessClerkPaysEachBillOnce -timeout 14m -args -story 76000000 -stories 20000`.

The price of requiring references is a promise: a bill that was paid with no reference is paid again if a file gives it one. The sender still knows the very file, and then advises `tally batch unpaid`.

## Made references
| A reference from | Fails when |
|---|---|
| the line's place | the file is sorted |
| the accounts alone, numbered | a second line for a payee takes the first one's number, which is then paid again |
| the memo too | a memo is mended |
| the accounts and amount, numbered (built) | a paid amount is changed in the original; so a copy that would lose a line is not replaced |

The amount counts as it is written, so that no `--decimals` changes it. The refusal does not fill in the batch's name, since the same file under a new batch would then get new references.
The first hashes were in hex. In the first trial by hand, replacing the account 109 with 103 throughout the copy changed two references, and paid their lines twice. They are consonants now.

## Commas
| Rule | Of 20,000 careless files |
|---|---|
| Guess at sums, as in 8b2565ed | 42 paid wrongly without a total, and none with one |
| A total, a last column that no row leaves out, and a last line end | None paid wrongly. Honest files were refused for their header. |
| A total, and no second reading with the same amount (built) | No wrong account or amount in the last 18 seeds, with a harsher typist who also shuffles the columns |

The typist uses five amounts, so that totals agree by chance. It found five holes in the drafts, the last two only at fresh seeds. Each was a cut file with a split cell in its last row.
Slips in several rows can also cancel out. That is checked up to six readings; with more, some always would. Of its honest files 1.8% are refused, since they are written exactly as a careless one is.

About one careless file in 1,500 is cut inside its last reference, and taken. Its payment is right. It equals a whole file with no last line end, which spreadsheets write.
At one of those seeds a split memo and a cut together moved another cell into that place, with the same effect. [No rule can end that](testing-files.md#a-cut-in-the-last-reference).

Since a reference and a total are required, a column of remarks and an amount such as `1.2345E+03` are safe to take. Other unknown columns may be a currency, and stay refused.
So does a reference with decomposed accents: to compose it would respell one that an earlier release has booked.

## Assets
Reading every row's account costs a round trip each. Naming one asset on every line breaks files in two, such as the settlement example's.
So 32 accounts are read, and later lines name the asset to the ledger. A file of whole numbers does not follow its asset: its script may be older than the asset's decimal places, and would pay a hundred times over.

## Its speed
`BenchmarkBulk/references` sent 500,000 lines, four times each in turn on a 32-core VM. 8b2565ed did 68,500, 86,800, 90,000 and 59,300 lines a second, and afd4f105 did 87,700, 83,100, 60,700 and 62,100.
The slow runs of both are those in which the host withheld time, so no difference is shown. The sender took 20 to 24 µs of CPU a line, against 23 to 30, and 172 MiB, against 148 to 162.
