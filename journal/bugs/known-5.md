# known-5: once every voter had moved, the operator's folder had lost the cluster

- **Found by** a model tester of the known stalls and the runbooks.
- **How it showed.** Every command failed, and a new node found nobody.
- **Cause.** `tally move` changed only the log, and new settings came from the folder's old `node.json` files.
- **Fix.** `move` adds the address to the settings in use and to the other users' beside them. `issue` takes the seats' addresses from the log.
- **Test.** `TestTheOperatorAndNewNodesFindVotersThatHaveAllMoved` in `internal/credentials/enrolment`.
- **Cost.** None.
