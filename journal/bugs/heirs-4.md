# heirs-4: a carried vote beat a learner's certificate

**Found by** a model tester of the successor's fixes.

**How it showed.** The survivor had started with a carried vote, and a learner turned out to be ahead. Founding again called the learner's log not certified.

**Cause.** A survivor that had stored the carried era's block kept `found` from passing over the stalled successor.

**Fix.** It is passed over if another survivor has certificates past the start of that era. The first survivor's file has the end of its log, and its carried entries are kept where they continue the other's.
It joins with `--override`, which `found` says: its stored certificate is void, and it may have served a vote that lost. So the reproducer was rerun as a copy that passes that flag for it, and is otherwise the same.

**Test.** `TestACertificateBeatsAVoteThatASurvivorHasCarried`, `TestCarriedEntriesStayWhereTheyContinueALearnerThatIsAhead`.

**Cost.** That survivor copies the log anew, so the file of another full node is needed.
