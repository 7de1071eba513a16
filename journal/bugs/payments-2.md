# payments-2: `--skip-paid` called a refused line booked

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** Of two equal lines one was an overdraft, and the retry stopped with "overlaps an earlier file". So did the retry of a file that was sent with `--again`. It came with the redesign in [bulk-files.md](../bulk-files.md).
- **Cause.** Each attempt is a row of its own, so the file's earlier attempt passed for another file. A retry did not know what `--again` had waived.
- **Fix.** An equal line is no overlap if an earlier attempt booked it, or if it was there before an attempt with `--again` began. Only such lines are sent without contents, which spares them the ledger's check. Version 3 remembers them all the same.
- **Test.** `TestARetrySendsALineWhoseEqualsCannotBeItsPayment`, `TestALineWithoutContentsIsNotCheckedAndIsRemembered`.
- **Cost.** A retry reads the entry of each equal line; not measured. If that entry is pruned, the line still needs `--again`.

# A later bug of this name: a reference that lost its zeros and its date was paid again

- **Found by** a model tester.
- **How it showed.** `000417` at 10:11:12 was saved again as `417` at 10:11.
- **Cause.** The ledger compared a hash that includes the date.
- **Fix.** Under version 5 another spelling stops a line if an equal payment with a reference is noted from its entry on. A file with both spellings is refused whole.
- **Test.** `TestAPaymentStopsTheSameLinesWhetherOrNotItIsNoted` failed without the fix. The unchanged script and its control pass.
- **Cost.** Another supplier's `000417` can stop a `417` whose amount has recurred since. It needs `upgrade finish`.
