# inventory-17: a healthy run stopped beside its owner's other payments

- **Found by** a model tester.
- **How it showed.** A run stopped once payments since its batch began were forgotten, and only a waiver went on. inventory-53 is the same.
- **Cause.** The ledger knew only where the batch began, and not how far its lines had been compared.
- **Fix.** A run compares its remaining lines again before the notes age out (`watchNotes`). What is forgotten meanwhile is looked for in histories.
- **Test.** `TestARunOutlastsTheNotesOfItsOwnersOtherPayments` failed without the fix. On real processes, 600,000 lines finished beside 238,000 payments with `payments=131072`.
- **Cost.** Each renewal compares again. A file that takes longer to compare than notes last can still stop.
- **Ended** by [a rule](../files-by-reference.md), which replaces the fix and the tests above. No run ends because notes are forgotten. See `TestARunOutlastsItsOwnersNotes`.
