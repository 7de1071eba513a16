# pockets-4: a successor undid a revocation although it was given the settings that revoked

- **Found by** a model tester of the last fixes to bulk files, the client and revocations.
- **How it showed.** `found` exited 0, and a revoked admin opened an account in the successor. Its `--connection` was misspelt, or those settings had revoked with `--dir` and another copy of the folder.
- **Cause.** `found` passed over settings that it could not use, in silence. Only a revocation without `--dir` was kept in the settings.
- **Fix.** `found` refuses a `--connection` that it cannot load, or that is of another cluster. Of such settings from the environment or from `tally use`, it says that it takes nothing. A logged revocation with `--dir` is kept in the settings too.
- **Test.** `TestFoundRefusesSettingsWhoseRevocationsItCannotTake` and `TestSettingsOutsideTheFolderKeepWhatTheyRevokedInIt`.
- **Cost.** `revoke --dir` waits up to 5 s for the proof, unless the folder's CA file has told the settings. What is left is [wardens-1](wardens-1.md).
