# ballots-2: three voters that went back together vouched for each other

**Found by** a model tester, who tested the voters' defence against memory snapshots, and `tally resume`.

**How it showed.** They gave a receipt for another history 0.3 s after their start, before the running learner was heard.

**Cause.** The third voter's round trip to a peer ended the wait for witnesses, though the third had just started too.

**Fix.** A voter reports no round trip to a peer that it is waiting for. The messages keep their form.
The first start of a cluster that `tally init` has marked on one host is exempt while its log is empty.
Voters that are resumed together while running notice no gap, and so begin no wait: that is consensus-2's case of messages under way.

**Test.** `TestThreeVotersThatGoBackTogetherWaitForALearner` in `internal/testing/sim`, with a planted bug. `TestTwoMovesSurviveARestartOfEveryProcessAtAnyMoment` now counts its 2 s from the end of the wait.

**Cost.** Availability: the log goes on 2 s later when two or three voters restart together, or all have been apart for 2 s. A third that arrives during the wait begins its own, so it can be up to 4 s.
