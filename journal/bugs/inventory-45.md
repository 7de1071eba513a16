# inventory-45: `--again` paid a payroll twice under a mistyped name

- **Found by** a model tester.
- **How it showed.** `payroll-2027-2` was sent while `payroll-2027-02` was open.
- **Cause.** The flag waived everything before the new batch.
- **Fix.** Partly fixed. It no longer covers a batch that is unfinished or has nearly the same name. `--repeats` names the batch that it waives, and so holds under any name. **Still open:** bare `--again` pays a finished file under an unlike name, which it cannot tell from next month's. Refusing that would end every script that gives the flag.
- **Test.** `TestAgainDoesNotCoverABatchThatTheUserMayHaveMeant` failed without the fix. The unchanged script and its control pass.
- **Cost.** A script with `--again` stops while last month's batch is open.
