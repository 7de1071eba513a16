# A test of the fixes to payment files

A model that did not write them tested [the checks of a file](a-check-runs-to-its-end.md) and [the comparison with its batch](a-file-and-its-correction.md). Its verdicts are model-labelled.
Unless a test is named, it ran unchanged programs as separate processes, with three voters and their notaries.

## Finds
Each showed on a cluster, and passed with its trigger left out. All three are fixed.

| Find | Bug |
|---|---|
| A line that waited and was approved was paid again by a corrected file that respelt its reference. | [paid-outside-its-batch](bugs/paid-outside-its-batch.md) |
| So was a refused line that another file had paid since. | the same |
| `INV-1,1200` made up for a lost row, and paid 1,200.00 for 5.00. The author had left it open. | [comma-between-two-numbers](bugs/comma-between-two-numbers.md) |

The tester wrote these fixes, and nobody else has tested them.

## Still open
Each has an expected failure, and a row in the [known issues](../docs/known-issues.md#a-wrong-payment). No fix was built for the first three.

| Name | Why |
|---|---|
| `late-correction` | The file is, byte for byte, what next month's could be. |
| `forgotten-note` | The ledger no longer has the payment. To refuse whenever it has forgotten any would stop every file of a busy owner. |
| `early-correction` | Version 6 lists only 256 batches, and cannot tell a refused reference from a new one. A sound rule would refuse every recurring payment until the switch. |
| `paid-outside` | It is what the second fix leaves. Wider rules refused an honest file. |

## What held
| Tried | Result |
|---|---|
| Five half-paid files, each corrected with one reference changed, with all changed, by its rest, and with its references kept. 02f908de had paid two of them. One was corrected before the switch, one with `recent_references` at 1,024, and one with `closed_lines` at 1,024, which got only the first and last form. | Nothing was paid twice. The rest and the faithful file needed no flag. |
| A copy with references from 02f908de, half paid by it | The new build writes the same copy, and finishes the batch. |
| Four daily files after a batch that was left open | They needed no flag. |
| 60 files with a line that waits, each from three senders at once, half of them under two names | Each line was paid once. |
| 10,000 lines after an unfinished batch, on a busy machine | 9 to 12 s before the switch, and under 1 s after it |
| 67 variants of one file, as people and spreadsheets save it | None was misread. 25 were refused with their cause, and the only ordinary one has a reference with decomposed accents. |
| The typist's test with three seeds: 60,000 careless files | None paid wrongly. 3.35% to 3.56% of the honest ones are refused, so the aim of 2.5% is missed. |
| The careless clerk's test with 3,239 new stories | None paid twice. Story 101238 fails, also without these fixes: its last file is refused as sent before, since a line equals an earlier payment, and four bills stay unpaid. |

A batch that had a line refused under version 6 counts as unfinished even once its rest is paid. So equal payments need `--not-correcting` for up to six days.

## The changed tests
| Test | Verdict |
|---|---|
| The clerk's last file names the batches that it does not correct | Sound. 19 of the 400 stories need that, each after a batch of a resaved file, and every bill must still be paid exactly once. It would hide a needless refusal, which `TestTheRestOfABatchAndNextMonthsRentsNeedNoFlag` looks for. |
| The typist's bank has 14 accounts, and not all | Sound, and stricter, since no cut reference is excused. With every account it passes too, and 4.6% of the honest files are refused. |
| `TestOnlyAPaymentByHandSinceItsBatchBeganStopsAnEqualLine`, now `TestAPaymentWithNoReferenceStopsAnEqualLineUntilItIsWaived` | The old one demanded the unasked waiver. The new one keeps its assertions, and adds the refusal. |
| `TestBatchesOfVersion5`, `TestBatchesOfTheLastReleaseAreFinishedAfterTheUpgrade` | As strict. They add a refusal and its waiver, and demand the same balances. |
| `TestALineThatWasApprovedIsNotListedAsUnpaid` | Outdated, since a close now ends the waits. It only drops the close. |

## Leads that were not followed
- A corrected file that is sent while its batch is still open and a line still waits: a respelt reference should wait a second time. Before the switch a close does not prevent that either.
- A line that was approved, and is then changed in the original of a copy with made references.
- Only a batch's first run is compared, so the old batch can still pay a line afterwards if it was never closed.
- For a line that meets an earlier wait, `tally bulk` prints its own index, which `tally approve` does not take. `tally approvals` has the right one.
- Pruned entries on a real cluster, pain.001 and `tally legs` were not tried.
