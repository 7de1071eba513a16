# `tally notary replace` succeeded before its voter was readmitted

- **Found by** the checker, in seed 11.
- **How it showed.** The command exited 0 while its voter was unproven under a new notary. The schedule then restored another voter, which left two unproven.
- **Cause.** Another seat's notary had just been killed, and the voter showed no key while it restarted its core. That is also how a voter looks whose notary has only moved while the log stands, where the command rightly ends early.
- **Fix.** It ends early on those signs only if it has itself seen that the notary has the id that the voter's key is bound to.
- **Test.** `TestAVoterWithNoKeyUnderANewNotaryIsNotDoneWhileAnothersIsSilent` in `internal/ops/operator`.
