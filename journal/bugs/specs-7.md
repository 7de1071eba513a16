# specs-7: a dead HTTP/2 connection to S3 was used again and again

**Found by** a model tester of what Tally assumes of file systems and of S3.

**How it showed.** All four tries went to it.

**Cause.** Under HTTP/2 a timeout ends only the stream.

**Fix.** Requests use HTTP/1.1. Pings were rejected, since one waits behind an upload on a slow link.

**Test.** `TestRequestsToS3ShareNoConnection` in `internal/storage/archive/bucket`.

**Cost.** A connection for each request in flight.
