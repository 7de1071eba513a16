# K14: a bulk line was paid again if it had been paid in another way

Partly fixed: a new file sees only recent history, and none if the line or the payment has a reference or the file has ids, and the last two points below are open.

- **Found by** a model, in an earlier review of the project's known issues.
- **How it showed.** A line was paid twice, with exit 0, if it had been paid by `tally transfer`, had since got a reference or an id, or was retried in a `--batch` after being paid otherwise. So were legs with no reference to which a row was added, as a model tester of bulk files noted.
- **Cause.** Only lines with no reference or id were compared, and only with other such lines. A batch waived even that for its retries.
- **Fix.** Lines with references and ids are held against the remembered lines too. A file without ids also looks for equal payments in its accounts' histories. A retry reads back to its last attempt, or asks for `--new`. A first attempt reads a fixed amount, and not from the archive, whose outage would stop every file.
  Later fixes closed gaps between these checks: [tills-8](tills-8.md) and those beside it. If the debited account is too busy, the credited one is read too.
  Under rules 3 the ledger compares a line with a reference in its turn, so it does not repeat a line of a file that runs beside it.
- **Test.** `client_bulk_otherwise_test.go` in `internal/ops/cli`. The seeded clerk now pays bills by hand, before a file and before a retry, and labels paid ones. `TestALineWithAReferenceIsNotPaidBesideAnEqualOneWithout` in `ledger`.
- **Cost.** A file that repeats a recent payment on purpose needs `--again`. A run reads up to 16,000 movements, and asks for one more key for each line with a reference or an id.
  On loopback, a file of one line for a busy account took 257, 200 and 198 ms, against 100, 123 and 113 ms with the command of 9bca2f6. A retry past 300,000 lines of its own file took 18 s.
  The payees of busy and of unreadable accounts can each add as many. A line with a reference costs the sender two more hashes, and the ledger three (not measured).
  Nodes of the third release do not stop at the archive, so until they are upgraded its outage can hold up a file.

What is left, and why:

- **An older payment,** behind 1,000 movements in both of its accounts, or in the only one that the sender may read. Over 16 accounts share 16,000 movements, down to 62 each, and those past the first 256 are not read. An exact answer needs either a record of every plain transfer, or a read of the whole history.
  The record would fill the table of references in minutes, and then refuse today's payments ([K15](K15.md)). A history has no bound, and its old part may be only in the archive.
  To refuse whenever it is long would stop every file from a busy account, and put `--new` in every script, where it would also waive the checks that work. So the run pays, and says that it could not compare all.
- **A reference or an id on one side.** Nothing in two equal commands says whether they are one payment. A line with a reference or an id is held against the remembered lines, since a file may have been given those.
  The other way round, the ledger keeps only a keyed hash of a reference and its command together, so it cannot find one by its command. A second row for each would halve the time that references are kept.
  Looking in the histories was tried, and stopped ordinary files for equal amounts. In a file with ids, last month's equal lines would stop every payroll.
- **Another state machine.** The log forgets ids after its horizon, and keeps nothing else of a client's. Only the machine could remember a file.
- **The order of debits with ids, beside another sender.** A line's own id can be logged once, so it cannot be turned away and sent again as a counted line is. Commands in flight together are saved in any order, and the later line is booked before anything shows that the money has gone.
  One at a time keeps the order, but long files then outlast their ids ([payments-4](payments-4.md)). That is `--in-order`. The funds are now read before each wave, so the other sender must come within that one round trip.
  The run then names the lines that lost their funds (`TestADebitThatLosesItsFundsToALaterOneIsNamed`). It does not if it is killed first.
  A used-up mandate shares `denied` with a frozen payee, so the run reads the funds again, and names such a line unless they cover it (`TestADebitThatIsDeniedBehindALaterOneIsNamedOnlyIfItLostItsMandate`). It misses one whose mandate is raised within that round trip. Nothing is paid twice, and the exit code is 4.
