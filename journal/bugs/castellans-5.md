# castellans-5: a successor keeps the lost voters' notaries listed

- **Found by** a model tester.
- **Showed.** `tally credentials rotate-ca finish` in a successor exited 1 and named those notaries, until they were revoked.
- **Cause.** `tally successor found` revokes only the lost voters.
- **The attempt that failed.** `found` also revoked `NAME-notary` for each lost voter. The expected failure then passed. But a notary has no fence file, so `found` cannot tell a lost one from a survivor,
  and a survivor may be the only one to know of a revocation. With the patch, the runbook's `tally successor join` failed on such a notary, as a revoked credential does not load, and so it could prove nothing.
  That trades a clear refusal for more of `wardens-1`, which is worse, so the patch was taken out. The name is also only a guess: after `tally notary replace` the notary has another.
- **Fix.** `rotate-ca finish` first revokes each notary that does not answer at an address which the log lists only for voters that have lost their seats. It needs all three voters' word on their present and next notaries.
  By then a survivor has had its chance to prove what it knows. A fence file for notaries was the other way, and would have changed the procedure.
- **What is left.** The lost keys stay valid until a rotation, or until they are revoked by hand. One that has no folder in the operator's, or has moved, is still named in a refusal.
- **Tests.** `TestASuccessorsRotationRevokesOnlyTheLostVotersNotaries`, which was the expected failure, and `TestALostVotersNotaryGivesASuccessorARevocationThatItAloneKnows`, which failed with the first attempt.
