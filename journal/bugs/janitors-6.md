# janitors-6: `tally audit` called a backup that was killed sound

- **Found by** a model tester of the operator's tools.
- **How it showed.** A hang-up ended `tally backup` at 13,794 of 32,070 entries. The audit exited 0, and `restore` refused the folder. It was so at 9bca2f6 too.
- **Cause.** The audit took it for a data folder.
- **Fix.** A folder with a backup's claim and no manifest is incomplete, with exit code 7. `upgrade check` shares that code.
- **Test.** `TestABackupThatWasKilledIsNotSound` in `internal/ops/audit` fails without the fix. The tester's script passes.
- **Cost.** None.
