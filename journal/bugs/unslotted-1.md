# unslotted-1: a successor could inherit a skipped batch, or a claim of a run that it does not have

- **Found by** a model's review of how a successor takes the batches whose votes are lost, by reading. No release had it. Both need damage to the survivor's journal, and `--give-up`.
- **A skipped batch.** Those batches are replayed at the last known time, at which their searches still held. Another survivor may have a later slot that shows a search to have expired, so that the batch was skipped and its senders were told so.
  The rule for forgotten ids did not cover that, and now does.
- **A claim.** Those batches may be inherited without some that lay between them. A run that is sealed among them could then have other rows than the claimed root stands for, and no voter could ever write its file. They now end before the first claim.
- **Found sound.** A batch that the replay skips was skipped in truth, since its time is the earliest possible. Batches that stand in for a damaged block are checked by that block's certificate.
  A successor's ordering state forgets that a run was claimed, but its voters seal only with a state that has the runs, and the ledger refuses whatever no search covers.
- **Left.** Where the true log skipped a batch within the damaged block, the stand-in does not match the certificate, so `found` asks for another copy or a give-up.
- **Tests.** `TestABatchThatACertifiedSlotHasOutlivedIsNotInherited` and `TestNoClaimOfARunIsInheritedWithoutItsVote`.
