# Expected failures that passed, or could not run, were skipped in silence

- **Found by** a model that listed what was known to be wrong at 02f908de.
- **Showed** as `sim-4`, which had passed for a round, and `K35` and `K37`, which ran out of time on saturated cores. Of 31 expected failures, 21 would have done so unseen. So would one whose test had been renamed.
- **Cause.** Only a test that was marked `certain` could fail the run. Any other became a skip in the middle of a long log. Four that run in simulators were not marked.
- **Fix.** A test or script that is missing or broken fails the run. So does a `certain` one that passes, or fails in another way. Whatever else does not show its bug is named in the last lines of CI's log.
  `herd-8`, `herd-9`, `K35` and [sim-4](sim-4.md) are now certain. A `certain` test that is skipped for want of a privilege, or is ended after ten minutes, is named and fails nothing, since the machine decided that.
- **Not chosen.** To fail on every pass would refuse changes by chance: `revoked-2` looks deterministic, and showed its bug in 98 of 100 runs.
- **Test.** `TestOnlyAVerdictThatOwesNothingToChanceFailsTheRun`.
