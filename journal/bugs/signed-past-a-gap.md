# signed-past-a-gap: a successor lacked entries that its survivor had signed

- **Found by** a model that listed the limits of 02f908de (known-7), and shown by a model tester on real processes (cures-7).
- **How it showed.** c came back far behind while a was down, and signed the receipts of entries 1903 to 1917. Then the disks of a and b were lost. With c's disk whole, the successor had 28 entries.
- **Cause.** A [bridge](../voting-over-a-gap.md) let a voter sign entries whose predecessors it lacked. Their results depend on the missing ones, so no successor can keep them.
- **Fix.** [No voter asks for, sends or takes a bridge](../signing-only-what-is-held.md).
- **Gone with it.** Model testers also found that a lagging voter asked only the failed peer for a bridge (quorum-3), and that one with a gap stopped voting after 65,536 slots ([t-core-1](a-bound-on-waiting-slots.md)).
  One with a gap also stopped the log again each time that it replayed its state during a slow copy (t-core-2). A voter that copies no longer carries the log, but such a replay still lengthens its copy.
  Three of their leads needed a gap too: a readmission signed over a bridge, a commit queue that stayed behind, and a crossing that took a term back.
- **Test.** `TestAJournalLeadsToAllThatItsVoterSigned` has its old form again, and `TestAJournalLeadsToAllThatItsVoterSignedWhileVotersAreLeftBehind` runs that check on seeds that leave voters behind.
  `TestAVoterThatIsFarBehindSignsNothingUntilItHasCopiedTheLog` is in the simulator, and `TestAVoterThatHasMissedMessagesCarriesTheLogOnlyOnceItHasCaughtUp` on real processes.
