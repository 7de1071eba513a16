# leads-3: a node that had mended lost files served ranges that peers refused

**Found by** a model tester of other testers' leads.

**How it showed.** A new learner called it a liar, and serving one range took 1.4 GB.

**Cause.** A repair brought entries back but no certificates, so a range ran on to the next good one.

**Fix.** A mended file gets a peer's verified certificate for each MiB, where the lost block record lay. If none can be had, a range of over 256 MiB is refused, so that the peer asks another node.

**Test.** `TestMendedFilesGetCertificatesBack` in `internal/storage/store`.

**Cost.** A request for each MiB that is mended. The messages are the old ones.
