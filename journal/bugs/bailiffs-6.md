# bailiffs-6: a sound notary could not veto voters that it had revoked

**Found by** a model tester of the fixes to starts and resumes.

**How it showed.** As in [inventory-28](inventory-28.md), but the two voters had since been replaced and revoked. They gave a second receipt. The fifth release has it too.

**Cause.** The third notary refused their credentials, and they took that for silence.

**Fix.** A notary keeps the handovers that it learns from the voters, and shows them with no credential. Voters ask their peers' notaries that way too.

**Test.** `TestANotaryProvesToTwoRevokedVotersThatTheirEpochIsOver` in `internal/ops/operator`.

**Cost.** A file in a notary's folder, and two more calls in each round of a standstill. The notary must be in their reach: a third voter that has lost its log does not pass this on.
