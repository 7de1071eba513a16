# K14: a bulk line was paid again if it had been paid in another way

Ended by [named batches](../bulk-sender.md). See `TestALineWithAReferenceDoesNotRepeatAPaymentByHand` and `TestNoDebitOvertakesAnotherWhileASecondSenderTakesTheMoney`. The notes below are from before that.

- **Found by** a model, in an earlier review of the project's known issues.
- **How it showed.** A line was paid twice, with exit 0, if it had been paid by `tally transfer`, had since got a reference or an id, or was retried in a `--batch` after being paid otherwise. So were legs with no reference to which a row was added, as a model tester of bulk files noted.
- **Cause.** Only lines with no reference or id were compared, and only with other such lines. A batch waived even that for its retries.
- **Fix.** Lines with references and ids are held against the remembered lines too. A file without ids also looks for equal payments in its accounts' histories. A retry reads back to its last attempt, or asks for `--new`. A first attempt glances at a fixed amount. Where that leaves a line without a reference open, it reads on, also in the archive,
  up to 100,000 movements on each side, and otherwise asks for `--new`. It had paid, and only said that it could not compare all. Files with references or a `--batch`, as payrolls have, are not affected.
  Later fixes closed gaps between these checks: [tills-8](tills-8.md) and those beside it. If the debited account is too busy, the credited one is read too.
  Under rules 3 the ledger compares a line with a reference in its turn, so it does not repeat a line of a file that runs beside it.
- **Test.** `client_bulk_otherwise_test.go` in `internal/ops/cli`. In it, `TestALineThatWasPaidByHandIsNotPaidAgainThoughBothItsAccountsAreBusy` and the two after it fail without the reading on. On real processes, a payment behind 50,000 others was repeated before it, and stops the file now.
  The seeded clerk now pays bills by hand, before a file and before a retry, and labels paid ones. `TestALineWithAReferenceIsNotPaidBesideAnEqualOneWithout` in `ledger`.
- **Cost.** A file that repeats a recent payment on purpose needs `--again`. A glance reads up to 16,000 movements, and a run asks for one more key for each line with a reference or an id.
  On loopback, a file of one line for a busy account took 257, 200 and 198 ms, against 100, 123 and 113 ms with the command of 9bca2f6. A retry past 300,000 lines of its own file took 18 s.
  The payees of busy and of unreadable accounts can each add as many. A line with a reference costs the sender two more hashes, and the ledger three (not measured).
  Reading on: one line between two accounts of 110,000 movements is refused after 7.3, 6.5 and 7.2 s, and paid with `--new` in 1.3, 1.0 and 1.4 s. It was paid in 0.15, 0.19 and 0.11 s before, in turn, on a shared machine.
  With a quiet payee it takes 0.13, 0.09 and 0.18 s, against 0.13, 0.10 and 0.16 s. A slow archive was not measured. Plain lines need `--new` while the archive that they reach into is away, and under a mandate between others' accounts.
  Nodes of the third release do not stop at the archive, so until they are upgraded its outage can hold up a file.

What is left, and why:

- **An older payment, after a false `--new`.** That word spares the archive and all but 16,000 movements on each side, since a script that always gives it would otherwise wait at every run. An exact answer needs either a record of every plain transfer, or a read of the whole history.
  The record would fill the table of references in minutes, and then refuse today's payments ([K15](K15.md)). A history has no bound.
- **A payment during an interruption,** if both accounts have since had over 100,000 movements, cannot be read, or come after some 6,000 others ([pursers-3](pursers-3.md)). The same command must finish a file, and the file's own lines can make the histories that long, so the run pays, and says that it could not compare all.
  To pass over its own lines without a bound was built and dropped: each account's history holds every command that touched it, so 85 commands of 400 legs took 27 s.
- **A reference or an id on one side.** Nothing in two equal commands says whether they are one payment. A line with a reference or an id is held against the remembered lines, since a file may have been given those.
  The other way round, the ledger keeps only a keyed hash of a reference and its command together, so it cannot find one by its command. A second row for each would halve the time that references are kept.
  Looking in the histories was tried, and stopped ordinary files for equal amounts. In a file with ids, last month's equal lines would stop every payroll.
- **Another state machine.** The log forgets ids after its horizon, and keeps nothing else of a client's. Only the machine could remember a file.
- **The order of debits with ids, beside another sender.** A line's own id can be logged once, so it cannot be turned away and sent again as a counted line is. Commands in flight together are saved in any order, and the later line is booked before anything shows that the money has gone.
  One at a time keeps the order, but long files then outlast their ids ([payments-4](payments-4.md)). That is `--in-order`. The funds are now read before each wave, so the other sender must come within that one round trip.
  The run then names the lines that lost their funds (`TestADebitThatLosesItsFundsToALaterOneIsNamed`). It does not if it is killed first.
  A used-up mandate shares `denied` with a frozen payee, so the run reads the funds again, and names such a line unless they cover it (`TestADebitThatIsDeniedBehindALaterOneIsNamedOnlyIfItLostItsMandate`). It misses one whose mandate is raised within that round trip. Nothing is paid twice, and the exit code is 4.
