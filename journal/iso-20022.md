# Paying a pain.001, and writing a camt.053

Banks' programs export payments as pain.001 and import statements as camt.053. Tally took neither.

## A payment is a line

The reader gives the builder of CSV files one transfer for each payment. So batches, references, `--dry-run` and `batch unpaid` needed no change, and the ledger knows nothing of IBANs.
Copies are CSV, since a copy in XML would need every count and sum rewritten, and is harder to correct.

| Question | Chosen | Against the others |
|---|---|---|
| The reference | `EndToEndId` alone | With `MsgId` or `PmtInfId` in it, a second export of the same bills would pay them again. |
| Its date | The execution date | With none, next month's rent under the same id and amount would count as booked before, and go unpaid in silence. Now it is `reference_reused`. `CreDtTm` changes with each export. |
| A future date | Refused, after all other checks | Nothing in Tally schedules a payment, and paying early is wrong. |
| An element that is not understood | Refused | A list of what to refuse would miss what a later version adds. Remarks are listed instead. |
| An account by `Othr` | Refused | Such a number is unique only within its bank. |
| `NOTPROVIDED` | A line with no reference | `tally batch references` already mends that. |

A camt.053 has its balances before its entries, and a statement's balances are proved last. So the entries wait in an unlinked temporary file.

## Speed

`go test -run XXX -bench 'Bulk/pain' -benchtime 1x ./internal/ops/cli` pays a million indented payments, about 600 MB. Each figure is one run, on twelve cores that the cluster shared, in a busy machine. So they are indications.

| Reader | To the first line | In all | Memory |
|---|---|---|---|
| One `xml.Decoder` | 29.9 s | 37.6 s | 263 MiB |
| Pieces through `RawToken` side by side; `NewTokenDecoder` and the checks on one core | 20.9 s | 29.5 s | 271 MiB |
| The same, matching tags itself, with the checks side by side | 8.3 s | 17.9 s | 275 MiB |
| As many payments in CSV | 3.0 s | 11.7 s | 289 MiB |

The guess that tokens were all of the cost was wrong: the second reader still spent 15 µs a payment on one core. The third takes 65 µs of processor time a payment in all, so **30 s needs about three cores for the sender.**
`iter.Pull` joined the walk to the checks at first. It crashes if its caller is locked to a thread, as in `init`, so the records are pushed.

## What a model checked

The schemas and samples came from the public repositories sebastienrousseau/pain001, moov-io/iso20022 and genkgo/camt, and are not kept here.

- Every child of the header, block, payment and account in versions 3 to 13 is listed in `pain_elements.go`.
- Of 210 samples, 61 gave the same transfers as a separate reading in Python, and none gave others. The rest were refused by name: 55 pay an account from itself, 42 use `Othr`, 29 are cheques, 11 adjust a value date, 11 have a proprietary authorisation, and one has no account to pay.
- Four statements of a running cluster, with legs, a hold, control characters, long texts and no entries, are valid under camt.053.001.08 by `xmllint`. No bank's program has imported one.
- Of 20 re-saved forms of a sample and 56 of a table, none was misread.
