# ledger-9: a restarted learner's statements went back to its last snapshot

- **Found by** a model tester of the ledger and the command.
- **How it showed.** For about a second after a restart, a statement ended at an old index, and an open account was "not open".
- **Cause.** That of [design-1](design-1.md): a replay passed over the newest agreed checkpoint.
- **Fix.** That of design-1. Reads wait for the match, so this also holds for a disk that went back.
- **Test.** `TestANodeThatHasCaughtUpServesNoOlderStateThanWasProved` in `internal/replica`.
- **Cost.** As for design-1.
