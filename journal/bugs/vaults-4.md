# vaults-4: one S3 answer that broke off ended an audit, a restore or `found`

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** After one connection was cut in mid-body, `found` advised giving up all that the archive held.

**Cause.** The SDK's tries end where the body begins, and `found` took any error for another history.

**Fix.** A body is fetched up to four times. After a read that fails for any reason but a missing, damaged or foreign object, `found` says to run it again.

**Test.** `TestABodyThatBreaksOffIsFetchedAgain` in `internal/storage/archive/bucket`. The advice of `found` has no test of its own.

**Cost.** None.
