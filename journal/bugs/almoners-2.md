# almoners-2: a file from before the switch never said that it could not compare all

- **Found by** a model tester of the fixes to bulk files.
- **How it showed.** It was finished with `--new` after 20,000 other payments, and repeated one that had been made by hand. That is [K14](K14.md), but the promised caution was missing.
- **Cause.** The rest of such a file is sent as a job of its own, whose caution and `partly_compared` were dropped.
- **Fix.** Both are passed on, for lines with references too.
- **Test.** `TestAFileFromBeforeTheSwitchSaysThatItCouldNotCompareAll` in `internal/ops/cli` fails without the fix.
- **Cost.** None.
