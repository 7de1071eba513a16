# forks-9: copies of running notaries cost three keys at once

**Found by** a model tester of forks and notaries.

**How it showed.** Each notary's folder was copied while it ran, and three `tally notary replace` ran together. The log waited for a resume.

**Cause.** A notary with the same id took no turn. Each copy was behind, so each voter gave up its key.

**Fix.** That of [drills-4](drills-4.md). A voter keeps any notary that still answers at its old address, whatever the next one's id.

**Test.** `TestCopiesOfRunningNotariesAreAppointedAtOnce` in `internal/ops/operator`.

**Cost.** A notary that answers at both addresses costs its voter a key, with no loss of a vote.
