# jurors-2: a learner stayed `away` after a voter's fast clock

- **Found by** a model tester of the core.
- **Showed** when the sealing voter's clock was an hour ahead while a learner was off. Back again, it relayed nothing.
- **Cause.** Its request had to be later than the date of its row.
- **Fix.** A date that is still in the future holds no request back.
- **Test.** `TestALearnerReturnsThoughAFastClockDatedItsAbsence`, which fails without the fix.
- **Cost.** None. A penalty that a fast clock dated still lasts until that date.
