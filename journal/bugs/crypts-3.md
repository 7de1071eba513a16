# crypts-3: S3's throttling passed for lost packs

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** With 60% of requests refused with 503, voters raised `archive_incomplete` and advised a give-up.

**Cause.** The fix of vaults-2 took any server's error for an unreadable object, and a check took an unreadable head for a lost one.

**Fix.** Throttling says nothing of an object. On a server, no error but a missing or damaged object counts as a loss; the others raise `archive_failing`.

**Test.** `TestAServersErrorsAreNoLossAndOverwriteNoOtherHistory` in `internal/storage/archive`.

**Cost.** A head that a server can never read no longer stops pruning. It is named by `archive_failing` whenever a check meets it.
