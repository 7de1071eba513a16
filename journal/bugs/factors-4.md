# factors-4: `--repeats` waived a later payment by hand

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** A salary was paid in advance while January was unfinished. January was finished, and February paid the salary again.
- **Cause.** Only a line's newest equal payment was judged. That was January's, and it hid the other.
- **Fix.** For such lines the sender also asks for the newest equal payment outside the repeated batch. Version 4 keeps no note of another batch's hidden line, so the histories are read where one may be hidden (`doubtRepeats`).
- **Test.** `TestALateLineOfTheRepeatedBatchHidesNoOtherPayment` in `internal/ops/bulk` failed without the fix.
- **Cost.** Repeated lines are asked about twice. Histories are read only after a batch that was finished late.
