# vaults-1: on S3, voters pruned entries whose object was damaged

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** One byte of a part went bad on MinIO's disk. All three voters then pruned the pack, and a payment was lost with no alarm.

**Cause.** The comparison before a prune took the checksum that the server had noted at upload for the bytes.

**Fix.** It fetches the bytes.

**Test.** `TestAComparisonMendsAPartThatHasGoneBadBehindItsChecksum` in `internal/storage/archive`.

**Cost.** Each full node that prunes downloads the log once from S3. Not measured.
