# A leftover viewer defeated `--same-holder`

- **Found by** a model's review of the merged work. No release had viewers.
- **How it showed.** `bob` was revoked, and the viewer `bob+books` was not. While the log could not be asked, the folder issued `bob+new` as a client, which owns bob's accounts. That is [castellans-2](castellans-2.md) again.
- **Cause.** The folder took any valid credential of an owner as acting for it. The voters count only clients.
- **Fix.** The folder counts only clients too. Besides, no viewer is issued or invited before rules 6, since older nodes cannot read that role.
- **Tests.** `TestAViewerThatIsLeftDoesNotHandOnARevokedOwnersAccounts` and `TestNoViewerIsIssuedOrInvitedUntilTheUpgradeIsFinished` in `internal/credentials/enrolment`.
