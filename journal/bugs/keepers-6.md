# keepers-6: a thin learner's backup, copied over a voter's folder, was accepted

**Found by** a model tester of the operator's tools.

**How it showed.** Each voter in turn got such a backup by `rsync`, beside its own `keys/`. No alarm stood, and a confirmed attachment was in no file.

**Cause.** That of [keepers-5](keepers-5.md): the keys spared the log its reading, and a backup has no file `thin`.

**Fix.** A voter also reads a log that came from a backup, or from another node.

**Test.** `TestAVoterRefusesAThinBackupBesideItsOwnKeys` in `internal/storage/store`.

**Cost.** A restored voter reads its whole log at its first start, as one with no keys did already. Not measured.
