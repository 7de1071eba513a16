# branches-word-1: a viewer or a replaced key could invent a balance

- **Found by** a model that reviewed the merge of the set-aside work. No release has it.
- **How it showed.** A mock with such a key, at an address in `Config.Nodes`, told alice behind a barrier that she had 5,000,000 and not 1,000.
- **Cause.** Any server with a key of the reader's owner was taken for a branch, and only nodes' replaced keys are known to clients.
- **Fix.** A branch is believed only at an address that the user gave as one, and with a key that a node has proved. See [the design](../branches.md#what-a-reader-believes).
- **Test.** `TestNoKeyOfTheOwnerIsBelievedAtANodesAddress` and `TestAReplacedKeyIsNotBelievedAtABranchsAddress` in `internal/branch`.
- **What is left.** A reader that is already connected believes a replaced key for up to 30 s more, or until it reaches a node that knows of the renewal.
