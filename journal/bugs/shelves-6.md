# shelves-6: a voter accepted a thin learner's folder

Partly fixed: a folder in which no thin learner of this build has run is not recognised.

**Found by** a model that was fixing storage, by reading the code.

**How it showed.** Only in a test: a log without attachments opened for a voter, and so counted as a whole copy.

**Cause.** Nothing looked at the entries, and reading them all at each start would take too long.

**Fix.** A thin store marks its folder. A voter reads a marked folder's log, and refuses it if an attachment is missing.

**Test.** `TestAVoterRefusesAFolderOnlyIfAnEntryLacksItsAttachment` in `internal/storage/store`.

**Cost.** One empty file, `thin`.
