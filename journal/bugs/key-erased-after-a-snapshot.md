# key-erased-after-a-snapshot: a restart made a sound voter give up its key

- **Found by** two model testers of 02f908de, separately (quorum-1, operators-6).
- **How it showed.** One voter was lost. Another voted past a gap, took a snapshot, and was restarted before the next block came. It erased its key, and the log stopped until a successor was founded.
- **Cause.** For a log that was only a snapshot from an earlier process, `presentOrigin` did not read the journal. The voter then took its own signature on the next block for one that it had forgotten.
- **Fix.** It reads the journal in that case too. A signature that the journal does not account for still costs the key.
- **Test.** `TestAJumpBeforeTheFirstCoreLeavesAVoterWhatItsJournalHeld`, now also after a restart.
