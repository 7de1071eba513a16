# locksmiths-5: a learner enforced a revocation that the voters never heard of

- **Found by** a model tester of [the list of keys](../listed-keys.md), before its release.
- **How it showed.** The voters booked a user whom a surviving learner, or one that had been given `ca.pem`, knew to be revoked.
- **Cause.** Only notaries and users reminded the voters ([wardens-1](wardens-1.md), [K22](K22.md)).
- **Fix.** Learners keep the proofs too, and remind them at a slowing pace.
- **Test.** `TestALearnerBringsTheLogWhatItsCAFileRevokes` in `internal/credentials/enrolment`.
- **Cost.** One small file on each learner.
