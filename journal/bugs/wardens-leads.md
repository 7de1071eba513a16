# wardens' leads: healthy learners were marked away, and clocks were blamed wrongly

**Found by** a model tester of credentials and the feed.

## A relay that dropped reports got learners that only dial out marked `away`

**Cause.** A voter calls a silent learner before it marks it, and these cannot be called.

**Fix.** They keep a link to each voter, and every learner sends its own report on each link to a voter that it has. Learners of earlier releases still depend on their relay.

**Test.** `TestALearnerThatDialsOutIsHeardPastARelayThatDropsItsReports` in `internal/feed/mesh`.

**Cost.** Three links, with a report a second, for each learner that only dials out. Not measured.

## `clock_apart_a` was raised on a single host, under packet loss

**Cause.** A status that came late passed for a slow clock. The allowance was the smoothed round trip, which stops at 2 s. The tester saw it once, so that this was its cause is an inference.

**Fix.** The allowance comes from the round trip that this very status ends. One with no echo says nothing of its clock.

**Test.** `TestALateStatusIsNotTakenForASlowClock` in `internal/consensus`.

**Cost.** A voter that a peer has never heard raises no alarm for that peer's clock.

## The alarm could blame the wrong clock

**Cause.** The third clock counted as agreeing with this voter's if it was within a second and a round trip, though it might be nearer still to the other.

**Fix.** It sides with one only if it is surely within a second of that one alone.

**Test.** `TestTheThirdClockBlamesOnlyWhatItCanTell` in `internal/voter`. `TestAClockThatIsOffIsNamed` again fails on the first wrong blame.

**Cost.** None.
