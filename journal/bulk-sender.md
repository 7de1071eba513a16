# A sender that keeps nothing

[named-batches](named-batches.md) has the ledger's half. This is the half in `tally bulk`.

## Problem

The old sender was 4,000 lines with its parser, of which 2,600 searched histories, planned waves and kept progress files. Thirteen known issues were in those. The new one, without the parser, is about 900.

## Choices

- **Every file has a name,** so `--batch` can no longer imply `--again`. Otherwise no file would be compared with anything. A monthly payroll now gives both.
- **`--again` stops at the batch's beginning.** A script always gives it, so it must not cover a payment by hand during an interruption. That takes `--waive-before INDEX`, which covers nothing new when it is repeated.
  One index waives every reason below it, so the message gives all of them at once. The first draft named only an equal file, whose waiver also covered a payment by hand.
- **It compares before it sends.** The ledger would refuse an equal line in its turn, but the others would be paid by then.
- **A displaced run goes on only if the newer one has the same lines.** The first draft took the batch back, and so paid a line that had since been taken out of the file, and reopened a closed batch.
- **A finished batch exits 4,** as before, since a name that is reused by mistake must not pass for a payment.
- **Other state machines have no `tally bulk`.** All that served them was the progress file, whose ids expire. A wrapper with the first three rules could bring it back, and was not built.

## Confirming what is paid

At first each line waited for a second voter. On a quiet host the sender's time for a line rose from 14 to 17 µs to 24 to 28, together with the parallel reader below. On a busy one, without any other change, it was 43 and 45 µs with and 27 and 25 without.
Now only refusals are confirmed singly, by sending the same id again. One query that two voters answer then gives the run's counts. If all its turns are taken, and it has as many refusals as were confirmed, every other line is booked.

## The model clerk

`TestACarelessClerkPaysEachBillOnce` runs the real sender against the real ledger. Runs are killed, overtaken, doubled and lied to; lines are edited, sorted, and paid by hand or under another name; the ledger forgets.
400 stories passed at once, and 21,000 did not. All three failures were a payment by hand that was forgotten while a line of the current run was on its way. I first blamed a shortcut of the sender's,
which waived forgotten payments if every line had a reference. That was wrong too, since the payment may have had none, but removing it mended one story of the three. The ledger now checks at each line, and 21,000 stories pass.

Each of these planted faults fails within 46 stories: no chain, no comparison, no turn, no displacing, `--again` up to the present, no stop for forgotten payments, and no stop for a changed line.
The clerk could not find that a query for overlaps was larger than a node accepts. The test on real processes did.

## What the old tests stopped

Each old test that stopped a double payment has a successor in `internal/ops/bulk` or `internal/ops/cli`, but for the cases in [named-batches](named-batches.md) and these:

| Case | Now |
|---|---|
| A file with ids, or for another state machine | Refused whole, so nothing is paid. |
| A file from before the upgrade that is interrupted | Refused whole, with its first unsent line. Its lines are not in a chain, so no batch could continue it. |

The new rule stops more than the old one: a line without a reference also stops for an equal payment that had one, and legs stop for one equal leg.

## Reading files

- `100,102,1,200` under `from,to,amount,memo` is refused whatever the other rows are. To refuse it only beside short rows would pay 1 in a file of one row.
  The same rule before a reference refused ordinary invoice numbers of three digits, twice in my own tests. So it yields where there are several rows and each has a number there. Two rows that both have a split amount and no reference still pass.
- A last row with no line end was to be taken unless the file's length is a multiple of 512. That pays a cut amount, so the rule is whether the last cell could go on.
- `"1,200"` stays refused without `--decimal-mark`. Sheets that use a decimal comma are saved with commas between cells too.
- Of 197 variants of four files, none was misread.

Reading took 10 µs a line on the busy host, as long as all the rest. A short way for plain decimals, and a row's fields and date kept from the row above, made that 7. The rest is flat, so chunks of rows are decoded side by side.
Lines lie end to end in blocks, and the collector runs at half the heap's size: a million lines with references took 292 MiB before that setting, and 235 to 269 after.

## Speed

`BenchmarkBulk` pays a million lines on a VM of 32 cores, with three voters on loopback and data in memory. These are thousands of lines a second, from the process's start to its end. A star marks a run in which the VM's host was busy.

| Sender | Plain | With references | And a moving lead |
|---|---|---|---|
| First: one core reads, and no result is confirmed | 80, 95, 96 | 69, 70, 74 | 66, 62, 66 |
| Rows decoded side by side, and each line confirmed | 84, 61\*, 84 | 82, 83, 83 | 76, 76, 76 |
| The same, in turn with the next | 71, 84\*, 59\* | 73, 77\*, 58\* | 76, 35\*, 76\* |
| **Booked lines confirmed together** | 163, 64\*, 112 | 117, 103\*, 115 | 104, 65\*, 105 |

The first line leaves after 1.8 to 4.2 s. Resuming a million lines that were sorted anew was not measured.
