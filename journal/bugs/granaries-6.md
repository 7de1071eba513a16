# granaries-6: keepers-10 remained if 9bca2f6 had made the first try

**Found by** a model tester of the newest fixes of storage.

**How it showed.** As [keepers-10](keepers-10.md), with an upgrade between the two tries.

**Cause.** That release leaves an empty note before it deletes anything, and this one took an empty note to say that the old log was gone.

**Fix.** The note now says so in words. After an empty one, the folder is checked or set aside like any old log.

**Test.** `TestAnEarlierReleasesNoteDoesNotSayThatTheOldLogIsGone` in `internal/ops/backup`.

**Cost.** What that release had copied of a backup is set aside too.
