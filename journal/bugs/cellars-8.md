# cellars-8: one clean check released a voter or a disk, though it could not show enough

Partly fixed: under rules 1, a wiped voter does not wait for a given-up pack that another has only in `set-aside/`.

**Found by** a model tester of the fixes of storage and the archive, by reading.

**How it showed.** Beside two voters of the third release, a give-up alone made a wiped voter ready. By reading, in a log of over two groups so did one check of two groups, and `replace` went by such a check too.

**Cause.** Earlier voters log no starts, and a check does not cover a long log.

**Fix.** A voter is not back while any voter has logged a loss, which an earlier one does until it is upgraded. It lists all that the others hold (cellars-1). `replace` says to keep the disk until the archive is audited ([granaries-5](granaries-5.md)).
Under rules 1 nothing is logged of the archive. So after a give-up the voter asks both others where their logs start, which every release says when a feed opens, and waits for just that.
That greeting does not say what is set aside (giveup-4). To wait for all that was given up would block `tally upgrade finish` for ever.

**Test.** `TestAVoterIsUnbackedWhileAnotherMissesObjectsOrItsFactsAreOld` in `internal/storage/store`, and `TestOneCheckOfALongArchiveLetsNoDiskGo` in `internal/ops/operator`. No log of over two groups was run.
`TestUnderTheFirstRulesAWipedVoterWaitsForAGivenUpPackThatAnotherHolds` is in `internal/testing/oldcluster`. `TestAWipedVoterWaitsForWhatAnotherHasSetAsideUnderTheFirstRules` in `internal/storage/store` is expected to fail.

**Cost.** One voter's logged loss keeps a wiped voter from being ready. Under rules 1, after a give-up, so does a voter that is silent, or that holds such a pack and has no `archive` setting.

**Since then.** It has been ended at its cause: see [one rule for deletion](../one-rule-for-deletion.md).
