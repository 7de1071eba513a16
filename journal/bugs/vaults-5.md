# vaults-5: a node that started before its AWS profile was written never read it

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** Nothing was archived until a restart. Nor was a secret taken up that was corrected under the same key id.

**Cause.** The settings were read again only after a server's refusal, and the SDK's signer keeps a derived key for a day by its id.

**Fix.** They are read again until some source has given keys. Each request is signed by a new signer.

**Test.** `TestAProfileIsReadOnceItIsWrittenOrItsSecretIsCorrected` in `internal/storage/archive/bucket`.

**Cost.** Four more HMACs for each request.
