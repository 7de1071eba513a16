# clerks-small: smaller faults of the commands

Found by a model tester of the clients and connectors, and the third by reading the fix of [clerks-2](clerks-2.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A full disk under the progress file ended a half-sent file with exit code 1. | The error had no kind. | Exit code 3, with advice. | `TestAFileWhoseProgressCannotBeWrittenIsToBeRunAgain` |
| A file with and without references was `partly_compared` on a new cluster. | Lines with references, which are not looked for, counted as histories not read. | They count only for an overlap's "at least". | `TestLinesWithReferencesDoNotMakeAFilePartlyCompared` |
| On a slow line a retry exited 3 at a pruned account. | Its balance waited behind other accounts' pages, under one `--timeout`. | It is asked again while pages were under way. | `TestARetryWaitsForABalanceThatIsBehindOtherAccountsHistories` |
| The settlement example failed when pasted whole. | It did not wait for `tally dev`. | It waits. | None; the block was run whole. |

A time that has not come still exits 1, as it did in the third release: with 3, a script would retry a mistyped year for ever. The manual now says so.
The third release's opaque files are in [payments-7](payments-7.md).
