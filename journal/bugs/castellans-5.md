# castellans-5: a successor keeps the lost voters' notaries listed

Open.

- **Found by** a model tester.
- **Showed.** `tally credentials rotate-ca finish` in a successor exited 1 and named those notaries, until they were revoked.
- **Cause.** `tally successor found` revokes only the lost voters.
- **Why it is open.** No fix was tried. A notary has no fence file, so `found` cannot tell a lost one from a survivor. A lost voter's notary that survives may be the only one to know of a revocation, which it proves to the successor by itself.
  To revoke it unasked would trade this refusal for more of `wardens-1`.
- **Test.** `TestASuccessorsRotationDoesNotWaitForTheLostVotersNotaries` is expected to fail.
