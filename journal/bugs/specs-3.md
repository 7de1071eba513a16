# specs-3: another history overwrote a head on a server that ignores `If-None-Match`

**Found by** a model tester of what Tally assumes of file systems and of S3.

**How it showed.** Saving a second history gave no error, and the first could no longer be read.

**Cause.** The old head was read only after a conditional write had been refused.

**Fix.** It is read before the write too.

**Test.** `TestAnotherHistoryIsKeptOnAServerThatIgnoresConditions` in `internal/storage/archive`.

**Cost.** One more GET for each new pack.
