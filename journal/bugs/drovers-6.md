# drovers-6: `--receipt` failed at a change of membership

- **Found by** a model tester of the clients. It was a regression from the fix of [inventory-47](inventory-47.md).
- **Showed** as "the membership changed while the entries were read", from a learner, while a voter was readmitted.
- **Cause.** The learner held its certificate back in the old membership, and proved its state hash under the new one. A receipt's file needs one for both.
- **Fix.** An entry that comes with a state's proof is given under the newest membership (`exposeMembership`).
- **Test.** `TestAResultsProofIsUnderTheMembershipOfItsCertificate`, which fails without the fix.
- **Cost.** Such a read waits for the new membership's first attestation. A learner that is cut off just then refuses it.
