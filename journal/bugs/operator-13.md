# operator-13: revoking an old voter deleted its successor's address from users' settings

- **Found by** a model tester of the operator's tools.
- **How it showed.** After three hosts were rebuilt in place, the settings named no voter.
- **Cause.** The address went whether or not another node had it.
- **Fix.** It stays if a valid node's folder has it, and each command that reaches the log adds the seats' addresses.
- **Test.** `TestRevokingAVoterKeepsTheAddressOfItsSuccessorOnTheSameHost` in `internal/ops/site`.
- **Cost.** None.
