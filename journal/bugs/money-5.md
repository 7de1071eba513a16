# money-5: in an upgraded cluster, a learner passed off an old balance as fresh and proved

**Found by** a model tester of payments and the ledger's clients.

**How it showed.** After `tally upgrade finish`, a learner posed as a node of the second release. `tally balance` skipped its barrier, and `tally statement` left out a debit. Both exited with 0.

**Cause.** Each new process took the cluster for unswitched until a node chose to show the switch.

**Fix.** A barrier is never skipped: if the node has none, a seated voter gives it, over a connection that checks the seat's name. Before the client does without a state's proof, it asks such a voter for one, behind a barrier.
"Switched" is remembered, and "not switched" is good for one read. With no voter to ask, the read fails as unavailable. Nothing is kept on disk, since the safe answer needs no memory.

**Test.** `TestOnlyAVoterCanSayThatTheUpgradeIsUnfinished`.

**Cost.** Until the upgrade from the second release is finished, those reads need a voter and one more barrier. Not measured. Reads that ask for no proof and no barrier are unchanged.
