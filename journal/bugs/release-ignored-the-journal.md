# quorum-4: `release` and `restore --overwrite` let go of entries that only a journal held

- **Found by** a model tester, on real processes.
- **How it showed.** A voter signed 1,800 commands without applying them, and was killed. While the third voter lacked them, both commands passed, which left one copy.
- **Cause.** They compared only the stored log. That both other voters vote was taken to cover the journal.
- **Fix.** [A voter's journal is part of its copy](../what-a-voter-holds.md), whether it runs or not, and both others must hold all that they have certified.
- **Tests.** `TestAStoppedVoterAnswersForItsJournal`, `TestAHolderAnswersForWhatOnlyItsJournalHas`, `TestARestoreAsksForWhatOnlyTheJournalHas` and `TestNoVoterIsLetGoWhileAnotherHasYetToApplyWhatItSigned`.
- **Cost.** A running node of an earlier release does not tell of its journal. If the others have pruned past its end, it is released only once it is stopped.
