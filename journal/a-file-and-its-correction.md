# A file is tied to the batches that it may correct

## Problem
The manual says to correct a file and send it under a new name. Only references kept its paid lines from being paid again, and [spreadsheets and editors change them](bugs/respelt-references-in-a-correction.md).
The sender also [waived every payment with no reference](bugs/waived-unasked.md).

## Which batch, and which line
| Option | Verdict |
|---|---|
| More spellings to refuse | None can recognise `2027.12`. Only UTF-8 that was read as Windows-1252 was added. |
| Refuse every line that equals a paid one | It refuses next month's rents. |
| The ledger compares a line with a batch's notes | It keeps only the two newest of equal notes, so it would miss some. |
| The sender reads the entries of the batch's lines that the file lacks (built) | Complete. It reads none unless a new line equals some payment since that batch began, and the likeliest first. |

A batch counts if it left lines unpaid, and shares a reference or is recent. "Shares" means that a reference of the file was booked, refused or made to wait while the batch was open.
Recent is five to six days, so that a weekly file passes. The time comes from the ledger's table of days, since the batch's entries may be pruned. A batch whose refused lines are all booked since is not recent.
A reference is new only if it was never tried, so the rest of a batch passes though it has a twin of a paid line. An unsent twin looks new, and passes only if the file is exactly the rest, by its digest.

The flag names the batch, so that no script can keep it for good. An index would also have waived payments by hand that the user was never told of.

The first build refused every file while a recent batch had forgotten its lines, and the checker's clerk, whose ledger has little room, could never finish.
Now such a batch stops only a file that shares a reference with it, and has fewer booked references than it has lines.

A batch does not list the lines that were [paid outside it](bugs/paid-outside-its-batch.md), so those are looked for among the equal payments since it began.

What is left: a file in which every reference has changed is not tied to a batch that is complete, over six days old, or has forgotten its lines. It equals next month's file.

Two queries of version 7 make this cheap. Under version 6 the sender asks for each reference by itself, which is slow for a large file, and cannot tell a refused reference from a new one.
**Cost.** An owner that has ever left a batch unfinished, or whose references are made, asks two queries for about each thousand lines of a new file. It was not timed.

## The waiver
The ledger refuses the same file under a second name unless that batch is waived, and a waiver covers all earlier payments. The first patch changed that result.
Instead the sender asks whether any line has an equal payment, and if none has, waives up to that batch, which then waives nothing. So it works before the switch too, and no result changes.
The seventh release's sender still waives everything, as its manual says.

The note of a payment with no reference stops next month's line as well. So the flag is needed until that note is forgotten, and not once, as was first thought. Its index can stay the same.

## Sorted legs
To sort legs when they are read, or in the ledger, would make those that 02f908de booked unsorted another command. So the sender sends them in the order of the entry that has their reference.

## A sender that was started before a refusal
A run already carried the index of its sender's first barrier, and version 7 compares refusals with that. To stop a sender whose rival has had refusals would have missed a rejection, and a refusal by hand.
A denial for a revoked key was a refusal too, and would have stopped the very sender that it hit. Such a line has not had its turn, so it is no longer one.
