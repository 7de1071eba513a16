# electors-1: a wiped voter never rejoined peers that were enrolled

**Found by** a model tester of the core.

**How it showed.** Both other seats had gone to voters that joined with a token. The third lost its data, and refused them for good.

**Cause.** It needed proofs of their rows, and knew only the genesis's addresses to ask.

**Fix.** Every node notes the newest voters in `trust.voters`, beside `ca.pem`, and asks them too.

A node whose own folder is read-only, or is lost or goes back with its data, still needs new `peers`.

**Test.** `TestAWipedVoterRejoinsVotersThatHaveMovedAndRenewed` in `internal/credentials/enrolment`.

**Cost.** One small synced write on each node in each epoch.
