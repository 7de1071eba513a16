# specs-8: over a slow link to S3, nothing was archived

**Found by** a model tester of what Tally assumes of file systems and of S3.

**How it showed.** The link carried 120 MB, and no object was stored.

**Cause.** The timeout bounded the whole transfer.

**Fix.** It bounds silence. An upload gets up to five minutes, since the kernel may still be sending its last 4 MiB.

**Test.** `TestARequestIsGivenUpForSilenceAndNotForItsLength` in `internal/storage/archive/bucket`.

**Cost.** A large upload to a dead server is given up later.
