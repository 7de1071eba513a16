# sextons-3: `tally audit` called a backup sound that a restore refused

**Found by** a model tester.

**How it showed.** One bit had flipped in the size or the genesis in `backup.json`.

**Cause.** The audit compared only the manifest's list of files.

**Fix.** It shares the checks of the cluster and the range with `tally restore` (`backup.CheckManifest`).

**What is left.** The field `thin` is not compared.

**Test.** `TestABackupWhoseManifestDescribesAnotherLogIsNotSound` in `internal/ops/audit`.

**Cost.** None.
