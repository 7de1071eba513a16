# disks-2: turning retention on freed nothing on full disks

Partly fixed: by reading, a disk that fills before its first snapshot, or whose only snapshot lies in the last unfinished pack, still needs room for one snapshot or one pack before retention frees it.

- **Found by** a model tester of disks and their faults.
- **How it showed.** Three full voters were restarted with an archive. They archived up to just short of their snapshot, and stayed full.
- **Cause.** The archive takes only packs below the newest agreed hash, and after a start that was the snapshot's, as in [design-1](design-1.md).
- **Fix.** That of design-1.
- **Test.** `TestARestartWithNoQuorumProvesTheNewestStateOfItsLog` in `internal/replica`.
- **Cost.** As for design-1.
