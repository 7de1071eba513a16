# world-report88: a bucket that demands an encryption header could not be the archive

**Found by** a model tester.

**How it showed.** Every write was denied by a policy that demands `x-amz-server-side-encryption`.

**Cause.** Tally never sent that header. Only the operator knows which kind and key the policy wants, so it cannot be guessed.

**Fix.** The location takes `encryption` and `kms_key`, and the refusal names them. Only writes carry the headers.

**Test.** `TestABucketThatDemandsAnEncryptionHeaderCanBeWritten` in `internal/storage/archive/bucket` was seen to fail without the fix. It runs against a mock, and not Amazon's service.

**Cost.** An earlier release refuses such a location, so every node must be upgraded first.
