# branches-2: a learner set its log aside for a snapshot, though a healthy learner held the next entry

- **Found by** a model tester of the fixes to the feed and the limits on callers.
- **How it showed.** After a cut in which the voters had pruned, 7 of 8 learners took snapshots, and no longer served their old entries.
- **Cause.** It acted on a voter's word while its calls to learners were being dialled, and counted its own outage as time in which they had sent nothing. Polling, which runs in an outage, did the same on one voter's word.
- **Fix.** The time counts from the first word that the entry is pruned: 4 s for learners to answer, and 8 s for one to send it. Polling gives the mesh 5 s to come back.
- **Test.** `TestALearnerBackFromAnOutageAsksTheLearnersBeforeItTakesASnapshot`, `TestPollingLeavesAPrunedEntryToAMeshThatComesBack`.
- **Cost.** A snapshot that is needed starts up to 5 s later. A learner that answers after 4 s is still too late.
