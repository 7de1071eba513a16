# ledger-8: an upgraded cluster offered a state from before the switch

- **Found by** a model tester of the ledger and the command.
- **How it showed.** After a restart, or just after `tally upgrade finish`, a statement did not verify and `tally follow` ended.
- **Cause.** That of [design-1](design-1.md): a replay passed over the newest agreed checkpoint. And a read that waited for a state took any that was large enough.
- **Fix.** That of design-1. Such a read also waits for a state past the switch.
- **Test.** `TestAProofThatIsWaitedForIsFromAfterTheSwitch` in `internal/api`, and `TestARestartWithNoQuorumProvesTheNewestStateOfItsLog` in `internal/replica`.
- **Cost.** Such reads wait for one checkpoint after the switch.
