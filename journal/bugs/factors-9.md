# factors-9: a post was stopped by its own hold

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** A file posted a hold from before version 4 in full, and was told that it repeats that hold.
- **Cause.** In histories a post knew its hold only by a reference.
- **Fix.** A hold that the file posts by its index is not taken for an earlier payment. Still open: a post of the hold `417` is stopped if an unrelated payment had the reference `000417`.
- **Test.** `TestAPostDoesNotRepeatItsOwnHoldFromAnEarlierRelease` in `internal/ops/bulk` failed without the fix.
