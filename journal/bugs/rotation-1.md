# rotation-1: a voter that missed `rotate-ca finish` took commands under the old root

- **Found by** a model that was fixing [access-2](access-2.md), by reading. The test then showed it on real processes.
- **How it showed.** A thief of the old root key connected to a voter that had been down, and was served for 5 to 15 s after that had caught up.
- **Cause.** A connection's grace ran from when the node learned of the retirement. The fact had no time.
- **Fix.** The row of the CAs says when a root was last retired, by the log's clock. From 15 s later, commands and reads under a retired root are refused as unavailable, so an honest caller connects again with its newer certificate.
- **Test.** `TestAVoterThatMissedTheEndOfARotationGivesTheOldRootNoNewGrace` in `internal/credentials/enrolment`.
- **Cost.** One JSON field, which 9bca2f6 ignores. If a voter of that release logs the CAs, there is no time, and the grace runs as before. After a rotation each read parses its issuer's name; not measured.
