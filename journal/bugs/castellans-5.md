# castellans-5: a successor keeps the lost voters' notaries listed

Open.

- **Found by** a model tester.
- **Showed.** `tally credentials rotate-ca finish` in a successor exited 1 and named those notaries, until they were revoked.
- **Cause.** `tally successor found` revokes only the lost voters.
- **The attempt that failed.** `found` also revoked `NAME-notary` for each lost voter. The expected failure then passed. But a notary has no fence file, so `found` cannot tell a lost one from a survivor,
  and a survivor may be the only one to know of a revocation. With the patch, the runbook's `tally successor join` failed on such a notary, as a revoked credential does not load, and so it could prove nothing.
  That trades a clear refusal for more of `wardens-1`, which is worse, so the patch was taken out. The name is also only a guess: after `tally notary replace` the notary has another.
- **What is left to try.** Neither was built.
  1. Give a notary a fence file, with its proofs, and have each voter's file name its own notary. `found` could then revoke every other. That changes the procedure, and one who follows the old one loses the notaries' revocations.
  2. Have `rotate-ca finish` revoke a silent notary that is older than the founding and serves no seat. It must know every seat's present and next notary first, and the lost keys stay valid until then.
- **Tests.** `TestASuccessorsRotationDoesNotWaitForTheLostVotersNotaries` is expected to fail.
  `TestALostVotersNotaryGivesASuccessorARevocationThatItAloneKnows` passes, and was seen to fail with the patch. A fix must pass both.
