# jurors-4: one voter's slow clock failed a statement

- **Found by** a model tester of the core.
- **Showed** as exit 1 from `tally statement --until` a time two seconds ahead, with one voter's clock an hour slow.
- **Cause.** That node judged by its own clock whether the time was near, and its refusal ended the read.
- **Fix.** It goes by the later of its clock and log time.
- **Test.** `TestANodeWithASlowClockWaitsForATimeJustPastTheLogs`, which fails without the fix.
- **Cost.** None.
