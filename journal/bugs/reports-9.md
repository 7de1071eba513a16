# reports-9: a successor that failed before its first entry could not be founded again

**Found by** a model tester of failures that operators of similar systems have met. The successor's two new hosts were lost before it had saved anything, and `found` said that no survivor held a certified log.

The cause and the fix are those of [consensus-5](consensus-5.md). `fence` replays the journal under the genesis that it was written for, so the survivor's votes are carried a second time.

**Test.** `TestASuccessorKeepsWhatItsSurvivorSigned`. **Cost.** None.
