# inventory-30-full: the bound `dated` refused with no alarm

- **Found by** a model, as a cost of the fix of [inventory-30](inventory-30.md).
- **How it showed.** All of an owner's dated references were `full`, and nothing told the operator.
- **Cause.** No node watched that bound.
- **Fix.** `references_nearly_full` stands once an owner has used three quarters of its room. The refusal stays, since past it the ledger could not tell a repeat.
- **Test.** `TestAnAlarmComesBeforeAnOwnersReferencesAreRefused` failed without the fix.
- **Cost.** Each check of a node's alarms passes over the ledger's names.
