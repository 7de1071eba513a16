# money-14: `tally follow` hung on a learner that was cut off

- **Found by** a model tester of the paths of money.
- **How it showed.** It printed nothing more, and did not fail.
- **Cause.** `Movements` stayed with any node that answered.
- **Fix.** It leaves a node whose certificate stands still for 2 s, or whose state hash does for 15 s while its log grows. It ends after a minute without headway.
- **Test.** `TestMovementsLeaveANodeThatIsCutOff`.
- **Cost.** With no quorum for a minute, `follow` now exits 3, as `tail` does.
