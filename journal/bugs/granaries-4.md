# granaries-4: a refused start on another voter's folder marked that folder

**Found by** a model tester of the newest fixes of storage. The fix of [keepers-5](keepers-5.md) had caused it.

**How it showed.** Voter b was started on a's pruned folder, and refused it. Voter a was then not ready on its own log while the archive was away.

**Cause.** The store wrote `holder` and `unbacked` as it opened, before the voter had checked whose keys those were.

**Fix.** The node claims the folder after that check.

**Test.** `TestAVoterIsUnbackedOnAnotherNodesPrunedLogBesideItsOwnKeys` in `internal/storage/store` now has such a start.

**Cost.** None.
