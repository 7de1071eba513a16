# dry-run-misses-an-overdraft: a dry run stopped checking funds too early

- **Found by** a model tester, at 02f908de (clearing-7).
- **How it showed.** After an `opaque` or `mandate` line it passed an overdraft.
- **Cause.** Every command but four counted as having an unknown effect.
- **Fix.** Only a post, void, return or settlement does. Limits and opens of several accounts are followed.
- **Tests.** `TestADryRunJudgesFundsAfterLinesWhoseEffectItKnows`.
