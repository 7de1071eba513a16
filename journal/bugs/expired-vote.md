# expired-vote: a successor of an old disk books a command that was called expired

- **Found by** a model that listed the limits of 02f908de (known-6d). It is still open.
- **How it shows.** A voter's disk ends with the only vote for a payment. The others go on, and once that voter has caught up or been replaced, the id is called expired. A successor that is founded on the old disk alone books it.
- **Cause.** That disk is the same, byte for byte, as in a history where a lost voter completed the certificate and gave a receipt. To drop the vote there loses a saved entry. Any later certificate from another source settles it, and `found` uses that.
- **Weighed.** Never calling an id expired that a former disk may hold. A snapshot can be of any moment, and a dead voter's boundary is unknown, so that is every id.
- **Fixed.** One way needed no old disk. A voter with a gap reports a certificate far past its log, so its peers took it to have forgotten ids that it had voted for before the gap. A peer that says it is behind now counts as having forgotten nothing more.
  `found` also names replaced and restored voters where it lists the uncertified commands.
- **Test.** `TestAPeerThatMayHaveAGapHasForgottenNoID`, and the expected failure `TestASuccessorOfAnOldDiskBooksNoIDThatWasCalledExpired`.
