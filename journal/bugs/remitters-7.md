# remitters-7: `--again` repeated a payment by hand

- **Found by** a model tester.
- **How it showed.** A payroll failed in an outage before its batch began. A salary was paid by hand, and the same command then paid it again.
- **Cause.** The flag reached up to the batch's beginning, which was the retry.
- **Fix and cost.** As for [inventory-45](inventory-45.md): no waiver reaches up to the present.
- **Test.** `TestRepeatsCoversTheBatchThatItNamesAndNothingLater`, and inventory-45's.
