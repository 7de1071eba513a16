# keepers-5: a learner's pruned folder, copied over a voter's, counted as that voter's own

Partly fixed: a copy that an earlier release wrote has no `holder` file, and still passes.

**Found by** a model tester of the operator's tools.

**How it showed.** The archive was lost. Each voter in turn got such a copy by `rsync`, beside its own `keys/`, and `status --wait` passed. A payment that all three had held was then in no file.

**Cause.** The fix of [attics-2](attics-2.md) took the keys for proof that the log was the voter's own.

**Fix.** Each node writes its name into its folder, and a copy carries that along. A voter that finds another name treats the log as it would in a folder with no keys.
A copy that an earlier release wrote, or that leaves the file out, is not noticed. A voter's own folder from such a release has no name either. To distrust both would keep every pruned voter from being ready if it is upgraded while the archive is down, so that was not tried.

**Test.** `TestAVoterIsUnbackedOnAnotherNodesPrunedLogBesideItsOwnKeys` in `internal/storage/store`. `TestAVoterIsUnbackedOnAnEarlierReleasesLearnersPrunedLogBesideItsOwnKeys` there is expected to fail.

**Cost.** One file, `holder`. A voter that is given a credential with another name reads its log once, and if that is pruned is not ready while the archive is down.
