# revoked-1: a command that a voter took before a revocation can be logged after it

Open: a fix needs a new format of entries.

- **Found by** a model that was fixing [access-2](access-2.md), by reading. The test then showed it on real processes.
- **How it shows.** A voter takes her command while its peers are down, and is then paused. The peers return and log her revocation. The voter goes on, and her command is logged.
- **Cause.** The sender is checked as a command enters a voter's lane, and lanes are ordered later.
- **Why it stays.** The voter cannot withdraw a batch that others may hold. Replay cannot refuse the entry, which names its sender but no certificate, and a name can be revoked and issued again.
  `revoke` could wait for every lane to drain, but would then fail whenever a voter is down. The command was sent while she had the right.
- **Test.** `TestACommandThatAVoterTookBeforeARevocationIsNotLoggedAfterIt` in `internal/node/enrolment` is expected to fail.
