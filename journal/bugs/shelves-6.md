# shelves-6: a voter accepted a thin learner's folder

**Found by** a model that was fixing storage, by reading the code.

**How it showed.** Only in a test: a log without attachments opened for a voter, and so counted as a whole copy.

**Cause.** Nothing looked at the entries, and reading them all at each start would take too long.

**Fix.** A voter reads the log of a folder that has no voter's keys, or that a thin store has marked, and refuses it if an attachment is missing.
The files of an earlier release's thin log are not noticed if somebody copies them in beside a voter's keys.

**Test.** `TestAVoterRefusesAFolderOnlyIfAnEntryLacksItsAttachment`, `TestAVoterRefusesTheFolderOfAnEarlierReleasesThinLearner` and `TestANewVoterTakesDamageForNoThinEntry` in `internal/storage/store`.

**Cost.** One empty file, `thin`. A voter that has a log and no keys yet, as after a restore into an empty folder, reads that log at its start. Not measured.
