# outside-7: honest nodes of the second release "failed verification"

- **Found by** a model tester of the promises, from outside.
- **How it showed.** A statement just after a payment ended with exit 6.
- **Cause.** They do not wait for a state hash, and the older one was taken for a lie.
- **Fix.** An older state from before the switch is unavailable, which a statement tries again.
- **Test.** `TestAStateFromANodeThatCannotWaitIsNoLie`.
- **Cost.** None.
