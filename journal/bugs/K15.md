# K15: references met a wall, or were forgotten, at a high rate

- **Found by** a model, in an earlier review of the project's known issues.
- **How it showed.** At 40,000 a second an owner's dated references were `full` after 14 minutes, and undated ones after 7. With the bounds raised, repeats and the day's new payments were `too_old` after 25 hours. Before there were runs, that took seven minutes.
- **Cause.** Runs on disk were forgotten, so each reference also kept a spent row in every node's memory. Undated ones never left it.
- **Fix.** [Runs are kept for good](../references-that-last.md), and take undated references too. No bound refuses or forgets one, unless the operator sets `dated` to 0.
- **Test.** `TestAnHonestOwnerMeetsNoWallOfReferences` was an expected failure. `TestNoBoundRefusesAReferenceAndNoAgeBooksItAgain` has ten times each bound.
- **Cost.** Each voter takes 3.4 bytes of memory and 38 of disk for every reference ever booked.
