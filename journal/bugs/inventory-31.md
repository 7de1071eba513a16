# inventory-31: a node rejoins past a given-up pack without seeing a fork in it

**Found by** a model tester, by reading. A model fixer then showed it.

**How it showed.** Three voters with no notaries were put back with their memory while a learner was stopped, and the pack in which the logs parted was lost and given up. The learner served the other history, with no alarm. When only their disks were put back, and resumed falsely, it raised `conflict`, on the last release too: the change of keys contradicts its log.

**Cause.** With no change of keys, all that could show the fork went with the pack.

**Fix.** None; it is open. Comparing the node's last certificate with each handover at the rejoin added nothing, since the feed does that. Only refusing every such rejoin would be safe, and each node would then need an operator after a give-up.

**Test.** `TestALearnerSeesAForkOfResumedMemoryInsideThePackThatIsGivenUp` in `internal/storage/roots` is expected to fail. `TestALearnerSeesAForkOfRestoredVotersInsideThePackThatIsGivenUp` passes.

**Cost.** None.
