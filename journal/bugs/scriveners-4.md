# scriveners-4: on a slow clock `tally bulk` stopped at lines that were refused before

- **Found by** a model tester, 20 s behind. A second run exited 3, blamed the voters, and never sent a new line.
- **Cause.** Since [answers-2](answers-2.md) a line is also `displaced` when its reference was refused after its id's time. The sender read that as the end of its run, and began again.
- **Fix.** A displaced line that has had its turn is listed as refused, and the run goes on. The message names the clock.
- **Test.** `TestALineThatItsOwnRefusalDisplacesStopsNoLaterOne` was seen to fail without the fix and pass with it.
- **Cost.** None beyond that of answers-2: those lines are paid by a run after the clock has passed their refusal.
