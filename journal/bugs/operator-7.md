# operator-7: `revoke`, `invite` and `delegate` did not find the cluster by a learner

- **Found by** a model tester of the operator's tools.
- **How it showed.** Once the first voters were gone they exited with 3, while payments and `status` worked.
- **Cause.** They started from the voters' addresses alone.
- **Fix.** If those lead to no seated voter, they start from the learners. A voter's membership outranks a learner's.
- **Test.** `TestAnAdminFindsTheVotersByALearner` in `internal/credentials/enrolment`.
- **Cost.** None.
