# readers-5: until an upgrade was finished, a stale statement needed two voters

- **Found by** a model tester of the fixes to the client.
- **How it showed.** Under rules 1, with two voters down, `statement --stale` exited 3.
- **Cause.** The fix of [money-5](money-5.md) takes a barrier to believe that there is no proof to give.
- **Fix.** As in [readers-2](readers-2.md), for a read that asks for no barrier. The statement says that it is not proved.
- **Test.** `TestAStaleStatementNeedsNoQuorumBeforeTheUpgradeIsFinished`.
- **Cost.** Such a read waits 2 s.
