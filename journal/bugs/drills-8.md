# drills-8: a successor founded before `upgrade finish` did not use its notaries

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** `found --notary` made two notaries' folders with exit code 0. No voter called them, and no alarm stood.

**Cause.** Voters use notaries only from rules 4 on, and `found` did not look at the rules.

**Fix.** It refuses `--notary` there, as `tally replace` does, and says when to give them.

**Test.** `TestASuccessorTakesNoNotariesThatItsRulesCannotUse` fails on e0dc65d7.

**Cost.** None.
