# runners-6: booked lines with ids of their own were listed as unsaved

- **Found by** a model tester of the newest fixes of the client and of `tally bulk`.
- **How it showed.** A file with ids was killed after 57 lines. With the voters pruned and their archive away, the rerun's `unsaved` began at line 2.
- **Cause.** The fix of [stewards-6](stewards-6.md) left out lines with an id or a reference, since those are safe to send again.
- **Fix.** If a run stops at a line whose outcome is unknown, every later line that an earlier run had recorded is in doubt too. [joggers-2](joggers-2.md) covers the other stops.
- **Test.** `TestBookedLinesWithIDsOfTheirOwnAreNotCalledUnsaved` in `internal/ops/cli`.
- **Cost.** More lines to look up after such a stop.
