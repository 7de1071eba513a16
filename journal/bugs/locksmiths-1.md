# locksmiths-1: an offline renewal was never valid once the old key was revoked by its serial number

- **Found by** a model tester of [the list of keys](../listed-keys.md), before its release.
- **How it showed.** Both keys were refused, and `publish` said that the name had another holder.
- **Cause.** A renewal counted only beside a listed key of its tenure, and the revocation had taken that key out of the row.
- **Fix.** It also counts by the row's own tenure.
- **Test.** A case of `TestJudge` in `internal/credentials/enrol`.
- **Cost.** None.
