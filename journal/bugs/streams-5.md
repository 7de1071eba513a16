# streams-5: a learner fed only by one of 9bca2f6 stopped at the first replacement of a voter

- **Found by** a model tester of the feed's last fixes.
- **How it showed.** It stood just short of the handover under `feed_no_source`, with no fault and no pruning.
- **Cause, fix, test and cost.** See [streams-3](streams-3.md). The tester's script passes.
