# ushers-2: a cut-off learner refuses its whole log

- **Found by** a model tester. It is a regression from the fix of [inventory-47](inventory-47.md), which stays: that bug broke P3, and this one only refuses.
- **Showed** with the voters paused under load, in 4 of 4 runs, within 22 outages. After one `GetBalance` the learner refused every entry, look-up, reference and tail.
  `GetHandovers` does the same, and the client calls that by itself.
- **Cause.** The confirmed state ends inside a block. `answerFor` raises the floor to a size that has no certificate, and `exposeView` waits for the rows of the next one.
- **Fix.** If that block stays unconfirmed for half a second, the learner states the confirmed index under the next certificate, as a history does (`exposeWithin`).
  The Go client took an entry's index from its certificate. It now takes a smaller stated one, once the node has proved that prefix's root (`certifyPrefix`).
- **Tests.** `TestALearnerWhoseLastAttestationEndsInsideABlockStillGivesItsLog`, which fails without the fix, and `TestAnEntryHasTheIndexThatItsNodeStatesOnlyIfItsRootIsProved`.
  The tester's script and its variant pass.
- **Cost.** One more call for each such read. The fifth release's client still reports the certificate's size there, so its next balance has a smaller index, as with that release's nodes.
- **The checker's judge** demanded a certificate of exactly the verified index for reads of the log. It now takes a later one from a learner that never shows an exact one, if that certificate was half a second old.
  A model reviewer found a first version, without that last condition, to miss up to all of 197 planted faults. `TestALearnerThatIsNotCutOffHasNoExcuseForALaterCertificate` now plants them, and all are found.
