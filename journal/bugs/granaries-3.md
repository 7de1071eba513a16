# granaries-3: a voter on a learner's pruned folder was ready where only the learner had an archive

**Found by** a model tester of the newest fixes of storage.

**How it showed.** The learner's archive was lost. Each voter in turn got its pruned folder, and `status --wait` passed. A payment that all three had held was then in no file.

**Cause.** A voter with no archive in its settings or in the log was excused from looking, though its folder's note named one.

**Fix.** Such a voter checks the noted archive, and is ready once that lists every whole pack before its log. It writes nothing there, and asks for no label, which the second release did not write.
Only a voter whose folder names no archive either is still excused.

**Test.** `TestAVoterOnALearnersPrunedFolderWaitsForTheArchiveThatOnlyTheLearnerHas` in `internal/testing/oldcluster`, and `TestAVoterLooksInAnArchiveThatOnlyItsFolderNames` in `internal/storage/store`.

**Cost.** Such a voter is not ready until its host can read the noted place, or it is given the `archive` setting. That includes a successor's voters, and restored ones, under rules 1.
