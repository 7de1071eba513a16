# locksmiths-4: signed reports let `tally resume` pass over a learner that was ahead

- **Found by** a model tester of [the list of keys](../listed-keys.md), before its release.
- **How it showed.** With no notaries, voters went back to copies from before a learner was renewed. `resume` exited 0 on a false word, and three confirmed payments were lost, as in [couriers-4](couriers-4.md).
- **Cause.** The restored voters lacked that learner's key, and dropped its relayed report.
- **Fix.** While the log stands, a signed report that claims more than the voter holds is kept whatever its key. That leaves [wardens-7](wardens-7.md) open, which is the lesser harm.
- **Test.** `TestAVoterWhoseLogStandsHearsOfALearnerThatIsAheadUnderAKeyThatItLacks` in `internal/feed/mesh`.
- **Cost.** A faulty learner can still stop a resume in another's name.
