# ci-4: a successor refused a command that was made after its founding

**Found by** CI, in `TestASuccessorVotesThoughAnOldGapWasGivenUpLately`, in one of four full runs. A model fixer traced it.

**How it showed.** The first command sent to the successor ended as unknown: its id was outside the window, and the look-up ran into the archive's gap.

**Cause.** If no seal proves that a hole is too old for remembered ids, the successor forgets every id up to one horizon after the old cluster's end. That is needed, since a lost entry's id may lie that far ahead.
But `found` returned at once, and the nodes started and said that they were ready. Every command that a user made in the rest of that horizon was refused for good, with an outcome that nobody could look up. The tests of such holes hid this: they slept until then by themselves.

CI's log shows that it took this path: the successor began one epoch later than usual, and the timing matches a forced run. Why it had no such seal is not known, and 23 runs here all had one. There are several ways:

- The voters die as they write it. The test took a seal's unfinished file for the seal, and CI keeps this package on a busy disk. The voter that saw the loss never cleared its alarm, so this is the likeliest.
- The first pack after the gap was filled only lately, or the survivor's snapshot lies in the gap.
- The give-up comes just as a save begins, which then seals with the newest certificate.

In each, to forget the ids is safe. They were left as they are.

**Fix.** `found` writes and prints all as before, and then waits until the successor takes an id that is made now. So it no longer matters to a user which path a founding took.
A voter cannot wait in its place, since an id is refused for when it was made and not for when it is sent. A command that was made before `found` returned still ends as unknown, unless it is found.

**Tests.** `TestASuccessorVotesThoughTheWholeArchiveIsLostWithItsRecentIDs` no longer sleeps, and makes its command as soon as `found` returns. It fails without the fix, with CI's message.
CI's own test, with its seals renamed to unfinished files after the kill, fails without the fix and passes with it.
That test was the only one to notice if the first seal after a gap bore the wrong certificate, so `TestTheFirstSealAfterAGapBearsTheEarliestCertificate` now does. It also waits for a finished seal, and gives up whole packs even if a node has started from a peer's snapshot.

**Cost.** Around a recent hole, `found` returns up to one horizon after the old cluster's last entry, a minute by default. It can be interrupted then.
