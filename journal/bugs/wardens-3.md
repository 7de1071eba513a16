# wardens-3: a demoted relay was a relay again at once under another port

**Found by** a model tester of credentials and the feed.

**How it showed.** A relay that was made `slow` asked for its row at another port, and was a `relay` 0.3 s later.

**Cause.** Every new address, change of kind or return from `away` was admitted afresh.

**Fix.** The voters remember a name's demotion, and admit it with that standing until its ten minutes are over. A voter that starts while the learner is `away` does not know of it.

**Test.** `TestAPenaltyOutlastsAnotherAddressKindOrAbsence` in `internal/feed/roster`.

**Cost.** A slow relay that is moved to a better host also waits out its ten minutes.
