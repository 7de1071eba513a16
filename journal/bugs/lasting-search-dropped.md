# lasting-search-dropped: a successor could drop a saved batch whose search had not expired

- **Found by** a model that tested [the fixes of searches](../testing-searches.md), by reading. It was never released, and was not shown on running programs.
- **How it showed.** A survivor has a batch, but has lost its vote for it. Another survivor has a slot without that batch, over 5 s after the batch's search. `found` took the batch for expired and left it out, though a later slot could have saved it.
- **Cause.** From rules 7 on, a search of all stored runs expires only after a claim. The successor had its own copy of the rule, which went by the time alone.
- **Fix.** Such a batch is left out only if the survivor's entries show a claim that is late enough. In doubt it is kept, and `found` lists its commands.
- **Test.** `TestABatchWhoseSearchLastsUntilAClaimIsInheritedWithoutOne`.
