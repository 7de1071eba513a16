# known-7: a test failed by chance

**Found by** a model tester of the known faults and the runbooks.

**How it showed.** `TestANodeThatOthersCannotReachSaysWhatItListensOn` failed in 1 of 300 runs.

**Cause.** The test's own: it probed a node that it had just stopped, and the probe could go out on the pooled connection.

**Fix.** It closes its connections first, and demands the same message.

**Test.** That test. The tester saw 0 failures in 300 with this change.

**Cost.** None.
