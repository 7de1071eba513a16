# vaults-10: one survivor's look at another archive made `found` drop the cluster's

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** The voter was fenced with no S3 keys, and a learner kept an archive of its own. `found` exited 0 without the sealed payments.

**Cause.** A sighting of any place stood for all of them.

**Fix.** Each place must have been read by a survivor, or is read by `found`, which otherwise refuses.

**Test.** `TestALookAtOneArchiveSaysNothingOfAnother` in `internal/ops/successor`.

**Cost.** A place that nobody can read takes `--archive` or `--without-archive`.
