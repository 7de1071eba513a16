# specs-9: temporary keys in a profile were never renewed

**Found by** a model tester of what Tally assumes of file systems and of S3.

**How it showed.** The node got `ExpiredToken` until it was restarted.

**Cause.** The settings were read once.

**Fix.** They are read again after a refusal, and new keys from the same source are taken.

**Test.** `TestAProfileIsReadAgainOnceItsKeysAreRefused` in `internal/storage/archive/bucket`.

**Cost.** None.
