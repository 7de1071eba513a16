# vaults-7: `tally replace` let the last copy go while the archive was lost

Partly fixed: a wiped voter still starts at a snapshot while the archive is lost, so three lost disks in turn lose what came before it.

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** All voters raised `archive_unknown`. The one that still held a payment was replaced, and the command said that its disk was no longer needed.

**Cause.** A newcomer starts at a snapshot, on the word that the archive has what came before. `replace` looked neither at the archive's alarms nor at where the logs start.

**Fix.** It fails, and says to keep the disk, while the staying voters miss the archive and the outgoing log may start before all the others.
A wiped voter is not held back likewise: it could then not return until the archive is mended, and the log would run on two voters, or a successor not start.

**Test.** `TestAnOutgoingVotersDiskIsKeptWhileTheArchiveIsLost` in `internal/testing/oldcluster`.

**Cost.** Replacing a dead voter during an outage of the archive gives the seat away, but ends with an error until the archive is back.
