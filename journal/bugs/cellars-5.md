# cellars-5: `replace` let the last copy go from the outgoing voter's `set-aside/`

**Found by** a model tester of the fixes of storage and the archive.

**How it showed.** The archive was lost, and a voter that came back set its log aside for a snapshot. `replace` said that its disk was no longer needed.

**Cause.** It took the start of the voter's log for the start of what its disk holds. cellars-1, -4 and -8 share the rule that was broken: a disk may go, or a voter is back, only once all that is at stake has been looked for, and what is not known counts as at stake.

**Fix.** Every outgoing disk may hold any entry, as a dead voter's did already.

**Test.** `TestTheDiskOfAVoterThatHasSetItsLogAsideIsKeptWhileTheArchiveIsLost` in `internal/testing/oldcluster`.

**Cost.** Once any range has been given up, every `replace` says to keep the disk. On a pruned cluster it always waits for a check of the archive, about 6 s at most.
