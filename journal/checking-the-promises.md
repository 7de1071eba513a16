# Checking the promises from outside, under rules 4

A model that wrote none of the product made this check, so its verdicts are model-labelled. The recorder is not in the project.
It is that of [the earlier checks](promises-at-d73e908.md), which knew only rules 3. It has gained notaries, batches, owners' credentials, references on disk, branches and the export.

## Method

Each run has three voters, four full learners, a thin one and a branch, all real `tally` processes. Clients use JSON, streams, the Go client and the command.
They send every kind of ledger command but the closing of a batch, in bursts and with a few very busy accounts. Every call is recorded with its times and answer.
At the end all processes are killed and restarted, and each voter and learner must serve its whole log.

The judge then compares each answer with that log. It checks certificates from the genesis file, and replays the log in a ledger that was written from [the docs](../spec/ledger-formats.md). It shares no code with the product.

| run | cluster | faults |
|---|---|---|
| tour | Notaries, 1,024 references in memory and the rest on disk, and an export to PostgreSQL that is killed every few seconds | In turn: all killed at once; a voter and a learner on empty disks, then on old ones; a backup restored; all rebooted at once; a notary wiped; a voter and its notary rolled back together; a swap while three learners are paused; a voter that lost data left with one that lags; all three voters on old disks, with a careless `tally resume`. Then 120 s of random faults |
| no notaries | Retention, an archive, and a ledger that forgets all but 1,024 references | 140 s of random faults, with narrow links, and an operator who resumes |
| UDP | Notaries, references on disk, and voters that use UDP | 140 s of random faults. Links between nodes cannot be cut here, though such draws are counted |

Random faults start every 2 s on average, and overlap: kills, pauses, reboots, cuts in one or both directions, empty and old disks, restores and swaps. One voter loses data at a time.
With notaries, the log must go on with no operator. Meanwhile:

- Bills with references are sent again after a kill or a timeout, under the same id or a new one, and by either of an owner's two credentials.
- Files of 501 lines go through runs that are killed, time out or race a second sender. One line is an overdraft until its account is funded, and the file is then shuffled. A finished file is sent again under its own name and under another.
- Keys are revoked while they pay or read, and go on trying.

## Verdicts

At f141a442, the three runs had 201 faults, 43 epochs, 148,913 entries, 62,639 receipts and 138,087 answered reads. Bills were sent again 10,439 times, and revoked keys tried 1,341 payments.
A case is one comparison, so an entry that many reads show counts many times.

| promise | made in | cases | verdict |
|---|---|---|---|
| P1 A saved entry survives | brief, promises | 62,639 | held |
| P2 One history | brief, promises | 4,759,988 | held |
| P3 A contiguous prefix that never shrinks | brief, promises | 2,059,833 | held |
| P4 Each membership is certified by the last | brief, promises | 40,975 | held |
| P5 Stale, never wrong | brief, promises | 2,160,827 | held |
| P6 Restored disks certify nothing in conflict | brief, promises | 30 | held |
| P7 An id is in the log once | promises | 107,283 | held |
| A branch keeps P2 to P5 for its owner alone | branches | 244,292 | held |
| Reads are as fresh as was asked | api | 95,479 | held |
| Receipts, proofs and audits verify | formats, auditing | 196,759 | held |
| A reference is booked once | ledger, references | 22,130 | held |
| A batch pays each line once, in order | files | 20,156 | held |
| The ledger follows its published rules | ledger formats | 2,531,741 | held |
| Histories and statements are complete | ledger, cli | 38,613 | held |
| Lists and the SQL export are exact | export | 57,851 | held |
| A revoked key pays and reads nothing | security | 1,474 | held |
| Each role sees only its own | security | 41,537 | held |
| Errors and exit codes tell the truth | api, cli | 137,164 | held |
| No crash or false alarm, and all recovers | promises, notaries, runbooks | 72 | held |
| P8 Latency | brief, promises | | not checked |

## Does the judge see a violation?

The tour's record is spoilt in 40 ways, one at a time, and the matching check must fail. Among them are a lost receipt, a learner or a branch that goes back, one seat signing twice,
a reference or a line paid twice, a revoked key that pays, and a missing posting. All 40 were caught.
The first count was 39, since it overlooked the check of receipts that came on a stream. The same record was judged again with the count corrected.

A real fork was planted too. Without notaries, all three voters were booted on old disks and resumed with `--no-witnesses`, which [the docs](../docs/promises.md#outside-it) say can fork the log.
It did, and the judge reported 2 lost receipts, 10 answers or certificates of another history, and 5 stale barrier reads. With notaries, the same steps were refused and certified nothing.

## What it found

The first whole check was of 00eaf73f, with 200 faults and 65,268 receipts. It lost nothing and booked nothing twice, but it failed:

- **A saved command could look unsent.** If the Go client closed while it waited for a second voter's result, the error matched `ErrClosed` as well as `ErrUnknown`, nine times. The docs say that `ErrClosed` means never sent, so a caller could have paid again. a6ba0a5a mends that.
- The recorder asked a notary or the branch for an audit, three times. That was its own mistake.
- The judge objected 28 times to a branch that refused a history with a gap. [Branches](../docs/branches.md#when-things-fail) allows that, and now the judge does.

In trials before that, two readings of the docs proved too strict:

- A branch whose log time is over `maxStalenessMs` does not refuse. It passes a barrier and answers, once with a log time 1,153 ms old under a limit of 227. The cause was read in the code. The judge now requires such an answer to be linearizable.
- A node's verified index does not rise across all kinds of read. Entries, look-ups and proved histories come from its prefix, and plain balances from its confirmed state, which trails it. The judge requires that neither shrinks, that no kind of read goes back, and that no answer is below the confirmed state.

`tally-check` had a false alarm of its own. A schedule that timed out has no final log, so an owner's lawful read of a payment to it looked like a breach of privacy. Its judge now leaves that one question open there.

## Not checked

- P8, and any scale: there were five learners, and a few hundred commands a second on two shared cores. Faults were so dense that no receipts came for about half of the time. Stalls are not judged: the longest was 24 s, or 7.4 s with at most one voter harmed.
- Lost unsynced writes. Data was in memory, and a reboot only took the continuity mark. `tally-check` and the lab cut the power.
- Memory snapshots, wrong clocks, flipped bits, damaged or full disks, lost packets, lying learners, and the loss of two notaries.
- Successors, upgrades, enrolment, a new CA, S3, other state machines, and clients in other languages.
- The bytes of attestations and row proofs. The Go client checks those, and the judge compares what it then returns.
- CSV files, edits of paid lines, `--again`, a ledger that forgets payments, and an export without the reader role. A file's lines leave almost at once, so only four runs of a batch sent just a part of it.

## Again at 9985e1cb

Every judged promise held over 217 faults, 82,330 receipts and 201,454 reads, and the judge caught 40 of 40 planted violations.
The rolling upgrade from 9981875a passed too, with 12,788 receipts verified.
