# branches-word-2: a branch served a key that the voters refused

- **Found by** a model that reviewed the merge of the set-aside work. No release has it.
- **How it showed.** After a renewal, the old key still read histories and memos at a branch. It is [guards-5](guards-5.md) again.
- **Cause.** The branch checked its callers as a client checks a node.
- **Fix.** It judges them by proved rows, as a notary does.
- **Test.** `TestABranchRefusesAKeyThatTheVotersRefuse` in `internal/branch`.
- **What is left.** A branch that is cut off cannot learn of a renewal, and forgets the rows at a restart.
