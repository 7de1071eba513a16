# money-7: `--skip-paid` after `--again` never paid the refused lines

- **Found by** a model tester, on the paths of money.
- **How it showed.** February's overdraft counted as paid, since January had booked the same contents. Exit 0.
- **Cause.** Payment was inferred from contents.
- **Fix.** A retry sends exactly the refusals of that file's, or that batch's, last attempt. See [bulk-files.md](../bulk-files.md).
- **Test.** `TestEachBatchIsPaidOnceAndItsRefusalsAreRetried`. The tester's script uses `--again` for a second payment, which is now refused; a copy with `--batch` in its place, and checks as strict, passes.
- **Cost.** The flags change. A retry takes a row of the bound `files`, and must be able to read the refused entries.
