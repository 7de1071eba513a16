# vaults-7: while the archive was lost, the last copy was let go

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** All voters raised `archive_unknown`. The one that still held a payment was replaced, and the command said that its disk was no longer needed.
Or all three were wiped in turn, each after `status --wait` had passed.

**Cause.** A new or wiped voter starts at a snapshot, on the word that the archive has what came before. Neither it nor `replace` checked that word.

**Fix.** `replace` fails, and says to keep the disk, while the staying voters miss the archive and the outgoing log may start before all the others.
A voter that starts at a snapshot is not ready, also after a restart, until it has found the label, missed no object, and seen the last pack before its log if another voter holds that.
So a give-up alone does not release it.

It still votes. Keeping it out would stop the log at the next lost disk, and leave one copy of the state. It does not copy the earlier entries, whose results it cannot compute from a later snapshot.
So they are still lost if the archive and all three disks fail with no voter back in between. A voter that knows of no archive, not even by its folder ([granaries-3](granaries-3.md)), cannot look, and is ready.

**Test.** `TestAnOutgoingVotersDiskIsKeptWhileTheArchiveIsLost` and `TestAWipedVoterIsNotBackWhileTheArchiveIsLost` in `internal/testing/oldcluster`, and `TestAVoterIsUnbackedUntilTheArchiveHasWhatOthersHoldBeforeItsSnapshot` in `internal/storage/store`.

**Cost.** An outage of the archive looks like a loss. During one, replacing a dead voter gives the seat away but ends with an error, and a wiped voter stays not ready.
Otherwise a voter is ready up to 1.5 s later after a snapshot. One new empty file, `unbacked`.
