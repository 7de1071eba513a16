# reports-126 and known-27: camt.053 hid returns, and claimed an unproved period

- **Found by** a model tester.
- **How it showed.** A return and a post had the id `NOTPROVIDED`, and an empty `reference` in CSV. A return was coded as a new payment. A statement with no `--until` ended its period at a time that later entries could still bear.
- **Cause.** The writers took only a command's own reference. An index has no time of its own, since entries on both sides of it may share one.
- **Fix.** Both writers use `ledger.ReferenceOf`. A return has its payment's id, `RRTN` and `RtrInf`. With no `--until` the statement ends at the barrier's time, which is proved as any other. A range with an index at either end claims no period.
- **Test.** `TestAPostAndAReturnHaveTheReferenceThatTheyName` and `TestOnlyARangeOfTimesClaimsAPeriod` in `internal/ops/camt`.
