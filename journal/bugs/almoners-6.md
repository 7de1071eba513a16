# almoners-6: a file with references that was stopped before its first line asked for `--new`

- **Found by** a model tester of the fix of [almoners-1](almoners-1.md), which had caused it.
- **How it showed.** It exited 4 if its accounts had long histories, or were under a mandate, though nothing had been paid since.
- **Cause.** It read whole histories, where only payments since its beginning can count against such lines.
- **Fix.** It goes on as if a line were done.
- **Test.** `TestAFileWithReferencesThatWasStoppedBeforeItsFirstLineNeedsNoFlag` in `internal/ops/cli` fails without the fix.
- **Cost.** None.
