# Restored regions forked the log if no learner spoke within 2 s

The list of known bugs calls it known-13. It is narrowed, and what is left is the known issue `restored-regions`.

- **Found by** a run of CI, in which `TestAWitnessVetoesAnUnattendedStart` got a receipt from a second history ([ci-witness-1](ci-witness-1.md)). A model tester listed it as a bug, where the manual had called it a limit.
- **How it showed.** Voters and notaries were put back to copies. They took that for a power cut, waited 2 s for witnesses, and went on. A learner that was stopped, starved or cut off for those 2 s came too late.
- **Cause.** A timer took silence for the absence of an objection.
- **Fix.** A start that rests only on the notaries' word also waits for a learner that was current, with no time limit, and raises `witness_needed`. [The decision](../silence-is-no-witness.md) has the details and the cost.
- **Tests.** `TestRestoredRegionsWaitForALearnerHoweverLateItIs` in `internal/ops/operator`, and `TestSilenceIsNoWitness` in `internal/testing/sim`. Both give a second history's receipt without the fix.
