# keepers-5: a learner's pruned folder, copied over a voter's, counted as that voter's own

Fixed for a learner's folder. Another voter's, from an earlier release, still passes, and so does [a torn copy](stocktakers-2.md) of such a learner's.

**Found by** a model tester of the operator's tools. The model that fixed it found the case of another voter's folder.

**How it showed.** The archive was lost. Each voter in turn got such a copy by `rsync`, beside its own `keys/`, and `status --wait` passed. A payment that all three had held was then in no file.

**Cause.** The fix of [attics-2](attics-2.md) took the keys for proof that the log was the voter's own.

**Fix.** Each node writes its name into its folder, and a copy carries that along. A voter that finds another name treats the log as it would in a folder with no keys.
Earlier releases wrote no name, but the log shows the role: a voter of any release keeps its last journal record, and a learner writes none. So a log with no journal is treated likewise, even if the copy has left the voter's name in place.
Damage costs a voter its journal, so then only the name counts.

**Open.** Another voter's log has a journal, whose stamps name a run and no voter. With no name in the folder it passes, as real processes showed. The continuity mark tells it from the voter's own newest log, but not after a reboot. Using that was not tried.
To distrust every folder with no name would keep each pruned voter from being ready if it is upgraded while the archive is down.

**Test.** `TestAVoterIsUnbackedOnAnotherNodesPrunedLogBesideItsOwnKeys` and `TestAVoterIsUnbackedOnAnEarlierReleasesLearnersPrunedLogBesideItsOwnKeys` in `internal/storage/store`.
On real processes, with folders of the second and the third release and the archive away, a voter on a learner's folder was not ready. Voters on their own were, after a stop and after a kill.
`TestAVoterOnAnotherVotersPrunedFolderOfAnEarlierReleaseWaitsForTheArchive` in `internal/testing/oldcluster` is expected to fail.

**Cost.** One file, `holder`. A voter that is given a credential with another name reads its log once, and if that is pruned is not ready while the archive is down.
So it is with one that loses data at its first start on this release, or is stopped after a loss before it has written to its journal.

**Since then.** It has been ended at its cause: see [one rule for deletion](../one-rule-for-deletion.md).
