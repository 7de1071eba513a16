# inventory-37: a node did not serve its part of a lost pack

**Found by** a model tester, by reading.

**How it showed.** Entries lay whole in `set-aside/`, and reads of them failed once the archive had lost their pack.

**Cause.** Only the pack's head could prove them.

**Fix.** At first only a log that reached the pack's end was served, since it yields the pack's root. Now the nodes put their parts together: see [executors-5](executors-5.md).

**Second fix.** If no node has the entries or hashes that follow, nothing leads from the log to today's tree. The node now serves the entry under that log's own certificate, as [inventory-36](inventory-36.md) describes.
It tries the log's last certificate, and then the first that covers the entry, since a successor may have abandoned the end.

**Still open.** Only the node that holds the log serves it, and without results, which may be why it took a snapshot. The voters replay only the archive. They could fetch such entries and replay them too, if the certificate is of the present membership; that needs a new message between nodes, and was not built.
Under a retired membership, one node's entry comes only with `--unproved`: a learner that lies, with two retired keys, would look the same (R8).

**Test.** `TestALogThatStartsInsideAGivenUpPackPrunesOnAndServesItsPart`. `TestALogThatWasSetAsideWithWrongResultsIsNotServed` guards the proof.
`TestPartOfALostPackIsServedFromALogThatWasSetAside` has the first case, and asks for the entry alone. `TestEntriesThatOnlyAnEarlierCertificateProvesAreServed` has it on real processes, and was seen to fail without the fix.
The same case with the result is the expected failure `TestTheResultsOfALostPackAreServedFromALogThatWasSetAside`.

**Cost.** Each such read opens the folder again.
