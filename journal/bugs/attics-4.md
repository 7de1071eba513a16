# attics-4: voters failed reads of a given-up range that a learner had saved again

- **Found by** a model tester of the fixes of cellars' finds.
- **How it showed.** The audit called the archive sound, and voters still said "no such object" until they were restarted.
- **Cause.** A reader kept the stand-in for a lost pack's summary in its cache.
- **Fix.** A summary with an unknown part is not cached.
- **Test.** `TestAGivenUpRangeIsReadOnceAnotherNodeHasSavedItAgain` in `internal/storage/archive`.
- **Cost.** Two more reads of the archive for each proof that needs such a summary, while the range stays lost. Not measured.
