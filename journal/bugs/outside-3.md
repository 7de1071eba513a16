# outside-3: a statement from a node that lagged started before its `Since`

- **Found by** a model tester of the promises, from outside.
- **How it showed.** The next statement in a chain then repeated payments.
- **Cause.** `head` waited for `Since` only if that was a time, and then moved it back to the node's state.
- **Fix.** It waits for an index too. Only behind a barrier can `Since` be past the end.
- **Test.** `TestAStatementStartsAtItsSinceOrFails`.
- **Cost.** With no barrier, a `Since` past the end is unavailable.
