# wardens-3: a demoted relay was a relay again at once under another port

**Found by** a model tester of credentials and the feed.

**How it showed.** A relay that was made `slow` asked for its row at another port, and was a `relay` 0.3 s later.

**Cause.** Every new address, change of kind or return from `away` was admitted afresh.

**Fix.** The voters remember a name's demotion, and admit it with that standing until its ten minutes are over. A voter that starts meanwhile does not know of it.
Keeping `slow` through every absence punished plain reboots ([couriers-1](couriers-1.md)), which was worse, and is undone.
Keeping it only for a relay that went on reporting after its demotion would let a faulty one go away at once. So a silence excuses only [one demotion in ten minutes](herds-7.md).

**Test.** `TestAPenaltyOutlastsAnotherAddressOrKind` and `TestOnlyALiarsPenaltyOutlastsAnAbsence` in `internal/feed/roster`. `TestASlowRelayCannotEndItsPenaltyByGoingAway` failed until that rule.

**Cost.** A slow relay that is moved to a better host without an absence also waits out its ten minutes.

The last fix was ported from the [work that is set aside](../set-aside.md), once its tests had failed without it. The tester's case on real processes was not run again.
