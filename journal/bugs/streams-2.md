# streams-2: a returning learner never heard of a learner that had joined meanwhile

- **Found by** a model tester of the feed's last fixes.
- **How it showed.** Back to pruned voters, it set its log aside, or stood if the archive was lost, though a healthy learner held all.
- **Cause.** The fix of [fourth-2](fourth-2.md) called the learners of the roster in its own old log, and no seeds. A voter sends the present roster only to one that enrols.
- **Fix.** While the next entry is pruned it enrols even if it has a row, and waits for the roster within the same 4 s. It calls its seeds too.
- **Test.** `TestALearnerAsksHoldersThatItsOwnRosterLacksBeforeItTakesASnapshot`. Its case of a seed also passes on that wait alone. The tester's script passes, also with `KEEP=1` and `AWAY=1`.
- **Cost.** A snapshot that is needed starts a second later, or 4 s while the log has no roster. No new message.
