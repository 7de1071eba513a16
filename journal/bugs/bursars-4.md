# bursars-4: the list of expired ids was cut short in silence

- **Found by** a model tester of the fixes to bulk files.
- **How it showed.** From 100 ms away, a run named 368 of 1,500 expired ids, and said "Only in these".
- **Cause.** All lookups shared one `--timeout`, and one without an answer counted as not expired.
- **Fix.** An id that was just refused is not looked up, each answer starts the timeout anew, and the lines with no answer are listed apart.
- **Test.** `TestEveryExpiredIDIsNamedHoweverLongTheLookupsTake`.
- **Cost.** A long file with old ids takes a round trip for each 32 unsent lines before it stops.

Two of the tester's leads were right too:

- Funds that could not be read counted as 0, so a denied debit could be named as overtaken. It is now not named: `TestADeniedDebitIsNotNamedByFundsThatCannotBeRead`.
- Since [clerks-4](clerks-4.md), `follow --timeout 1h` stayed that long with a learner that cuts pages short, as a statement did. Both leave after 10 s at most: `TestAStatementLeavesALearnerThatMakesNoHeadway`.
