# herd-13: after an outage, nothing was applied for three seconds

- **Found by** [a run of forty](../four-hundred-learners.md). The stripes brought 175 MB in the 4 s after a release, and the learners stored next to nothing for three of them.
- **Cause.** The sealer went on 250 ms after the first head had returned, with a window of 20 MB. Most links took longer to open, so every learner had holes. That is inferred: the simulation showed the same stall once links returned over 400 ms, and a voter's repairs had their real budget.
  Besides, a newly seated voter had heard no learner before, took each slow one for a relay that had merely stopped, and restored it.
- **Fix.** The sealer waits while heads keep returning, for up to 1.25 s. It then sends 768 KiB, and more only once that has been applied. On a busy log it sends that again after about 0.3 s, which has not run on machines. A keeper counts no silence from before it heard anybody.
- **Test.** `TestABacklogWaitsUntilTheForestIsWhole` and `TestTheFirstBlockAfterAnOutageIsSoonSentAgain` in `internal/feed/route`, and `TestANewlySeatedVoterLeavesSlowLearnersSlow` in `internal/feed/roster`.
- **Cost.** Where all links return within 120 ms, a simulated herd is current 0.2 s later. A new voter keeps a learner that was relieved before its time a leaf for ten minutes.
