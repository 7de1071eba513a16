# inventory-31: a node rejoins past a given-up pack without seeing a fork in it

**Found by** a model tester, by reading. A model fixer then showed it.

**How it showed.** Three voters with no notaries were put back with their memory while a learner was stopped, and the pack in which the logs parted was lost and given up. The learner served the other history, with no alarm. When only their disks were put back, and resumed falsely, it raised `conflict`, on the last release too: the change of keys contradicts its log.

**Cause.** With no change of keys, all that could show the fork went with the pack.

**Fix.** A voter vouches for such a rejoin only if the cluster had notaries at the node's size, which rule that fork out, or if the give-up came with `--never-restored`. Otherwise the node serves nothing, under `snapshot_unjoined`.

Seeing the fork itself would take a hash for each certificate, kept for ever. Comparing the node's last certificate with each handover added nothing, since the feed does that.

**Test.** `TestALearnerServesNoForkOfResumedMemoryInsideThePackThatIsGivenUp` in `internal/storage/roots`.

**Cost.** In a cluster with no notaries, a give-up needs one more flag if a node ends in its range. A voter of an earlier release vouches as before.
