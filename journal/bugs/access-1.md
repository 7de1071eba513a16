# access-1: one byte from a learner disabled status, resume, replace, forget and revoke

**Found by** a model tester of the API, credentials and the limits on callers.

**How it showed.** A learner asked for a roster row with the address `\xff`. Every voter's status then failed for good, and every operator's command starts with it.

**Cause.** Any bytes were logged as an address, and copied into a protobuf string, which must be UTF-8.

**Fix.** Every string of a status is made valid in one place (`node/text.go`), which also covers rows that are logged already. A voter gives no row to an address that is not text, has control characters, or is too long to pass on.

**Test.** `TestAStatusCanBeSentWhateverBytesItQuotes` in `internal/node`, and `TestAnAddressThatIsNoTextGetsNoRow` in `internal/feed/mesh`.

**Cost.** One walk over each status. Not measured.
