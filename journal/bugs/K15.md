# K15: references are forgotten before 90 days at a high rate

Open: no fix is possible while the ledger is in memory.

- **Found by** a model, in an earlier review of the project's known issues.
- **How it shows.** The default bound holds 90 days at two references a second, and seven minutes at 40,000. Later repeats, and new payments dated that day, are `too_old`.
- **Why it stays.** Ninety days at 40,000 a second are 311 billion references, or 14 TB on every node. A new payment cannot be told from a forgotten one of the same date without remembering that, and a filter that could would still take about a terabyte. Refusing at the bound would stop all payments after seven minutes. Forgetting never books twice, raises an alarm, and spares a sender that dates its references by the time.
- **Test.** `TestAReferenceIsRememberedForNinetyDaysAtAnyRate` is expected to fail.
