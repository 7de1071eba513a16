# operators-7: `status --wait` passed before a restarted voter had read its runs

- **Found by** a model tester, in 11 restarts of 11.
- **How it showed.** The command passed 0.6 s after a restart, although the voter could read none of its runs. A rolling restart could so leave no voter that takes referenced payments.
- **Cause.** The command looked at the alarm `runs_missing`, which excuses the first half second and is next raised after one.
- **Fix.** The voter's [holdings](../what-a-voter-holds.md) ask the runs' keeper at that moment.
- **Test.** `TestADeadVoterIsReplacedWhileAnotherLacksItsRuns`.
