# porters-11: `tally replace` took over a minute beside a paused learner

**Found by** two model testers, as a lead; one of them tested the feed.

**How it showed.** With a paused learner in the connection settings, `tally replace --timeout 40s` ran for over 60 s.

**Cause.** Each look at the voters also asks those learners, in case they know of later voters, and waited up to 10 s for each. A replacement takes six looks or more.

**Fix.** Once a voter is found that votes and hears another, the learners get half a second more. `tally move`, `bounds` and `forget` gain as well. `tally resume` and `tally status` still wait for every learner.

**Test.** `TestALookAtTheVotersDoesNotWaitOutAPausedLearner` in `internal/ops/operator`.

**Cost.** None.
