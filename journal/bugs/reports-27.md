# A refused start spoiled the true folder

- **Found by** a model that tried the product as its users would.
- **How it showed.** A voter was started once with another cluster's `--data`, and refused. `tally backup` and `tally restore` then refused its true folder.
- **Cause.** The command wrote `left-for` before the node had checked anything. A start on another voter's folder also recovered that store, and wrote its own notary's appointment there, before it looked at the keys.
- **Fix.** The node says when nothing can refuse its start any more, and the note is written then. The store asks whose keys the folder holds before its first write, and the marks' folder is checked before the store opens.
- **Test.** `TestARefusedStartWritesNothing` in `internal/node` compares every file of both folders around seven refusals.
