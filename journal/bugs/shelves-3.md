# shelves-3: a thin learner never pruned again after a give-up

**Found by** a model tester of the fixes to storage, the archive and restore.

**How it showed.** A thin learner held a pack that was lost and given up. Its log grew without bound, and no alarm said so.

**Cause.** It waited for the pack to be listed, and cannot save it. One that kept an archive itself also did not report what it missed.

**Fix.** A thin node passes over what was given up, and reports any other loss.

**Test.** `TestAThinFollowerPrunesOnceWhatIsLostIsGivenUp` in `internal/storage/store`.

**Cost.** A give-up lets thin nodes drop their copies, without attachments, of that range.
