# clients-12: `CheckStatement` gave no error for a statement with its rows taken out

- **Found by** a model tester of the clients.
- **How it showed.** With `rows` deleted and `proved` false, a file could name any owner and lose its last payments.
- **Cause.** A head with no rows passed for one from rules 1, on any cluster.
- **Fix.** Such a head is refused if the genesis is born switched or its own state is from after the switch. Otherwise the summary comes with `ErrUnproved` and no owner.
- **Test.** `TestNoEditedStatementVerifies`.
- **Cost.** A Go program gets `ErrUnproved` for a statement from before `tally upgrade finish`.
