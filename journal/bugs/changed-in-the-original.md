# changed-in-the-original: a line that was corrected in the original was paid on top of its copy

- **Found by** a model tester, at 02f908de (row b of known-6).
- **How it showed.** By reasoning: a paid amount is changed in a file with no references, and its copy is made anew in another place.
- **Cause.** The line gets a new reference, and only the first copy's path was guarded.
- **Fix.** `tally bulk` refuses new made references while the file lacks a line that was paid under their name. It finds that batch by a shared paid line, by its name, or among the recent ones by its first line.
- **Tests.** `TestALineThatIsChangedInTheOriginalIsNotPaidOnTopOfItsCopy`.
