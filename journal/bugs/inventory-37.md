# inventory-37: a node did not serve its part of a lost pack

**Found by** a model tester, by reading.

**How it showed.** Entries lay whole in `set-aside/`, and reads of them failed once the archive had lost their pack.

**Cause.** Only the pack's head could prove them.

**Fix.** A log that reaches the pack's end yields the pack's root, even if it starts inside. That root is proved against the node's own tree, and the log then gives the entries and their proofs.

**Still open.** A log that ends inside the pack leads to no known root. Its own old certificate would not show the entry to be in today's log, and an answer has one certificate, which is also the node's verified index. Another node that has the rest of the pack could give the proof, as a model tester showed with a thin learner, but nodes do not put their parts together.

**Test.** `TestALogThatStartsInsideAGivenUpPackPrunesOnAndServesItsPart`. `TestALogThatWasSetAsideWithWrongResultsIsNotServed` guards the proof.

**Cost.** Each hash of such a proof opens the folder again.
