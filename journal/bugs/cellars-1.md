# cellars-1: after a give-up, a wiped voter was ready before the others had saved their part

**Found by** a model tester of the fixes of storage and the archive.

**How it showed.** The archive lost its oldest packs, and they were given up. The voters were wiped in turn while still uploading, each after `status --wait` had passed.

**Cause.** The voter looked only at the last pack before its snapshot, which was never lost.

**Fix.** It lists every whole pack that another voter holds, given up or not, and reads the head of the last such pack of each range. It does so only once it has caught up, since the other voters' starts come from the log.

**Test.** `TestAVoterIsUnbackedUntilOthersHaveSavedAGivenUpRangeThatEndsBeforeItsSnapshot` in `internal/storage/store`.

**Cost.** One listing for each group that another voter holds, before a wiped voter is ready. Not measured. It also waits for a given-up range that only a dead voter holds, or one that keeps another archive, until that one saves it or is replaced.
