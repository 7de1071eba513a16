# ledgerbook-6: a power cut early in an upgrade took `--no-witnesses`

Partly fixed: not from the second release, whose voters cannot feed an upgraded learner, nor for an operator who takes a voter first.

- **Found by** a model tester who checked a record of the ledger's answers under faults.
- **How it showed.** All nodes lost power after the runbook's first step. `tally resume` found no witness, even once every node was upgraded.
- **Cause.** Since [witness-5](witness-5.md) only an upgraded learner counts, and the runbook began with a voter. Only the second release needs that.
- **Fix.** The order, and no code: the witnesses go first. Until they are back no voter has changed, and the earlier release's `tally resume` works as it did, with its own faults.
- **Why not more.** Nothing that an earlier build stores tells a current learner from one that has just copied from restored voters. Its files' times would be a guess on two clocks, and the roster does not show a wipe. A wrong guess is a fork.
- **Tests.** `TestAPowerCutAtEachStepOfAnUpgradeFromTheThirdReleaseIsResumedWithAWitness`, on that release's program. The rest is the expected failure `TestAPowerCutAfterTheFirstStepFromTheSecondReleaseIsResumedWithAWitness`.
  The tester's script has the old order, and still fails. A copy with the new order passes.
- **Cost.** None.
