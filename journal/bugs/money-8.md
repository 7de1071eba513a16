# money-8: an interrupted `--again` paid once more, and a leftover mark skipped a month

- **Found by** a model tester, on the paths of money.
- **How it showed.** Repeated from another folder, a killed run paid the file again. After exit 8, the next month's run paid nothing, with exit 0.
- **Cause.** Which payment the user meant was guessed from a local file, `FILE.running`.
- **Fix.** The user names a second payment with `--batch`, and the ledger ties the name to the commands. The mark is gone. See [bulk-files.md](../bulk-files.md).
- **Test.** `TestEachBatchIsPaidOnceAndItsRefusalsAreRetried`. The tester's script uses `--again` for a second payment, which is now refused; a copy with `--batch` in its place, and checks as strict, passes.
- **Cost.** The flags change. A batch takes two rows of the bound `files`.
