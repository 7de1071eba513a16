# factors-9: a post was stopped by its own hold

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** A file posted a hold from before version 4 in full, and was told that it repeats that hold.
- **Cause.** In histories a post knew its hold only by a reference.
- **Fix.** A hold that the file posts is not taken for an earlier payment. A post of the hold `417` was also stopped by an unrelated payment with the reference `000417`, of which the ledger has only a hash. The sender now reads that entry, and if it paid something else, lets the histories decide (`excuseSpellings`).
- **Test.** `TestAPostDoesNotRepeatItsOwnHoldFromAnEarlierRelease` and `TestOnlyAnEqualPaymentUnderAnotherSpellingStopsAPost` in `internal/ops/bulk` failed without the fix.
