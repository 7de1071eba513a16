# ledger-5: a statement with an added movement or a false later balance verified

- **Found by** a model tester of the ledger and the command.
- **How it showed.** `tally verify` exited 0 for a movement past the page's entries, and for a head whose account was said to have changed since its state.
- **Cause.** The checker walked only the entries, and let a file have what a live answer may leave to the node's word.
- **Fix.** The two lists must be as long. A statement saves the account as its rows give it. The checker verifies every row, handover and certificate, and `verified` and `next`. An account that differs from its rows gives `ErrUnproved` and exit 7, since earlier releases saved such files honestly.
- **Test.** `TestNoEditedStatementVerifies`, which changes every value in turn, and `TestAStatementSavesNoneOfANodesWord`.
- **Cost.** An old statement of an account that moved during the export now exits 7. The format is the same.
