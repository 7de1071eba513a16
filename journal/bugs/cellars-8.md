# cellars-8: one clean check released a voter or a disk, though it could not show enough

Partly fixed: under rules 1, a give-up alone still releases a wiped voter.

**Found by** a model tester of the fixes of storage and the archive, by reading.

**How it showed.** Beside two voters of the third release, a give-up alone made a wiped voter ready. By reading, in a log of over two groups so did one check of two groups, and `replace` went by such a check too.

**Cause.** Earlier voters log no starts, and a check does not cover a long log.

**Fix.** A voter is not back while any voter has logged a loss, which an earlier one does until it is upgraded. It lists all that the others hold (cellars-1). In a long log `replace` says to keep the disk for a round of checks, which is too long to wait for.
Under rules 1 nothing is logged of the archive, so a give-up still releases the voter. To wait there could block `tally upgrade finish` for ever.

**Test.** `TestAVoterIsUnbackedWhileAnotherMissesObjectsOrItsFactsAreOld` in `internal/storage/store`, and `TestOneCheckOfALongArchiveLetsNoDiskGo` in `internal/ops/operator`. No log of over two groups was run.

**Cost.** One voter's logged loss keeps a wiped voter from being ready. `replace --json` has `keep_seconds`.
