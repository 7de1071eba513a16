# paymasters-7: a run was denied if the upgrade was finished while it compared

- **Found by** a model tester of the fixes to `tally bulk`.
- **Cause.** The fix of factors-10 took it for an earlier sender.
- **Fix.** It compares again.
- **Test.** `TestARunGoesOnIfTheUpgradeIsFinishedWhileItCompares`.
