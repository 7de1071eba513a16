# network-1: a node dropped its log on one learner's word

**Found by** a model tester of the network and the feed.

**How it showed.** With the voters silent for seconds, a node took the snapshot of a learner that prunes into a folder of its own. After one such restart each, no voter had the log's start.

**Cause.** The only guard was the source's own word that it has an archive.

**Fix.** Only a seated voter's word counts. From any other source, a voter must itself find that the archive reaches the snapshot, and a learner that holds entries needs an archive, in its settings or in the snapshot's proved facts. The old log is [set aside](storage-2.md) in any case.

**Test.** `TestALearnersWordMakesNoNodeSkipWhatMayBeInNoArchive` in `internal/replica`.

**Cost.** A voter cannot start from a learner's snapshot while the archive is out of reach.
