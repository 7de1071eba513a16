# vaults-2: on S3, one damaged object stopped pruning and archiving for good

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** SeaweedFS broke off every read of a bad part. No voter wrote it again, and neither the alarm nor the audit named it.

**Cause.** Only a folder's I/O error counted as an unreadable object. Any error of S3 counted as an outage.

**Fix.** An object whose every try breaks off or meets a server's error (but see crypts-3 and crypts-4) is unreadable, and its error names it. If the label reads and a second round fails too, it is written again.

**Test.** `TestAComparisonMendsAPartThatHasGoneBadBehindItsChecksum` in `internal/storage/archive`, and `TestABodyThatBreaksOffIsFetchedAgain` in `internal/storage/archive/bucket`.

**Cost.** An unreadable head is overwritten without a copy, unless the bucket keeps versions.
