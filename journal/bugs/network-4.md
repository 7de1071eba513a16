# network-4: one learner's false reports stopped all the others

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** A learner with no row opened twelve links to each voter and reported a size of 1 or 2. Four honest learners stood still.

**Cause.** Heads were counted by link, spare places included, and a fall of their size counted as progress.

**Fix.** Each name counts once, and spare places only while no head of the layout is heard. A name gets one spare place in a stripe, and only growth is progress. See also [network-3](network-3.md).

**Test.** `TestOnlyTheLayoutsHeadsSayHowFarTheHerdIs` in `internal/feed/mesh`.

**Cost.** None.
