# factors-6: `--again` paid a file twice under nearly the same name

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** A hyphen was one place off, or the first batch's list was forgotten.
- **Cause.** Digits were run together only if the names had different counts of numbers. Histories were not read for what `--again` waives.
- **Fix.** Digits are always compared run together too. If a batch of nearly the same name has forgotten lines, histories are read from its beginning, and an equal payment that may be its line stops the file.
- **Test.** `TestWhichNamesLookMistyped` and `TestABatchWhoseListIsForgottenIsStillSuspectedAndRepeated` in `internal/ops/bulk` failed without the fix.
- **Cost.** `1-11` and `11-1` count as nearly the same, and need `--repeats`.
