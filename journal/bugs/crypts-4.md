# crypts-4: while S3 throttled, a voter overwrote another history's head

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** Reads were refused with 503 for 15 seconds, and the only record of an abandoned history was overwritten.

**Cause.** The fix of vaults-2 wrote an object again after two rounds of any server's error, without asking whose head it was.

**Fix.** Throttling is no ground to write. After other errors, a head on a server is replaced only if a listing shows no part but this history's.

**Test.** `TestAServersErrorsAreNoLossAndOverwriteNoOtherHistory` in `internal/storage/archive`.

**Cost.** An unreadable head beside a stray file of its pack must be moved away by hand, as the alarm says.
