# network-9: one learner could take every node's slots for ranges

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** A learner asked for ranges and read none. A restarted one got nothing.

**Cause.** The limit was for each link, and one link's eight were all that a voter had.

**Fix.** Both feed protocols count slots by name (`pace.Slots`): four, which is all that an honest learner asks for, and one of two in the older protocol. A caller that hangs up keeps its slot until its share of the budget is paid off. Two faulty names can still fill a voter's eight.

**Test.** `TestOneNameCannotTakeEveryPlaceForRanges` in `internal/feed/mesh`.

**Cost.** Two machines under one name share four slots.
