# locksmiths-9: a relayed learner whose clock went back was called away

- **Found by** a model tester of [the list of keys](../listed-keys.md), before its release.
- **How it showed.** After a step of ten minutes, voters dropped all its reports.
- **Cause.** A report that was dated before the last counted as a repeat.
- **Fix.** One that claims more of the log is no repeat.
- **Test.** `TestALearnerWhoseClockHasGoneBackIsHeardWhileItsLogGrows` in `internal/feed/mesh`.
- **Cost.** None.
