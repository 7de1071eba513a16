# A wiped voter kept a witness's certificate only in memory

- **Found by** a model tester, who saw "kept only until this voter restarts" over 50 times in the logs of recorded runs. No fork was built from it.
- **Cause.** The register wrote `keys/witness` and `keys/notarised` before the voter had made `keys/`. It tried again only for a newer certificate, and none comes while the log stands.
- **Fix.** The register makes the folder, and repeats any failed write every second. It also keeps what a learner shows when the voter calls it, which before lasted only as long as the core.
- **Test.** `TestAWipedVoterStoresAWitnessesCertificate` in `internal/ops/operator`.
