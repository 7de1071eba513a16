# almoners-7: a payment by hand was taken for an equal line from before the switch

- **Found by** a model tester of the fixes to bulk files.
- **How it showed.** A file whose last line equalled its first was interrupted under rules 1. After the upgrade the last was paid by hand, and the same command paid it again, in silence.
- **Cause.** Lines from then look like plain transfers, so every entry that equalled a saved line was taken for that line.
- **Fix.** Only as many are, as the file has saved.
- **Test.** `TestAPaymentByHandIsNotTakenForAnEqualLineFromBeforeTheSwitch` in `internal/ops/cli` fails without the fix. It skips if the machine stalls until the file has ended.
- **Cost.** Such a file stops for an earlier equal payment too, as one without equal lines does.
- **Limit.** A saved line that was refused, or lies beyond what can be read, still excuses one equal payment. That is within [K14](K14.md).
