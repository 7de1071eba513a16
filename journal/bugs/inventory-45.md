# inventory-45: `--again` paid a payroll twice under a mistyped name

- **Found by** a model tester.
- **How it showed.** `payroll-2027-2` was sent while `payroll-2027-02` was open. A finished file was paid again under any name.
- **Cause.** The flag waived everything before the new batch. Next month's command and this month's under a wrong name can be the same bytes.
- **Fix.** `--again` waives nothing. A file that needs a waiver is refused, and the message names `--repeats BATCH` or `--waive-before INDEX`, which cover nothing later.
  A first fix guessed which names were mistyped. It missed `february` and `payroll-2027-03`, and is removed.
- **Test.** `TestNoFlagThatAMessageGivesPaysAFileAgainUnderAnotherName`, and the step with `--again` in the command's `TestAFileIsPaidOnceUnderItsName`, which was paid before.
  The tester's script sets up February with `--again`, so it was run as a copy with `--repeats payroll-2027-01`.
- **Cost.** A script that repeats a file with `--again` stops, with exit code 4, until it is changed. The fifth release's command still has the old flag.
