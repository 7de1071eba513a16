# wardens-3: a demoted relay was a relay again at once under another port

Partly fixed: a `slow` relay still ends its penalty by going `away`.

**Found by** a model tester of credentials and the feed.

**How it showed.** A relay that was made `slow` asked for its row at another port, and was a `relay` 0.3 s later.

**Cause.** Every new address, change of kind or return from `away` was admitted afresh.

**Fix.** The voters remember a name's demotion, and admit it with that standing until its ten minutes are over. Only `liar` outlasts an absence, and a voter that starts meanwhile does not know of it.
Keeping `slow` too punished plain reboots ([couriers-1](couriers-1.md)), which was worse, and is undone.
Keeping it only for a relay that went on reporting after its demotion was weighed by reading, and not built: a faulty one would just go away at once.

**Test.** `TestAPenaltyOutlastsAnotherAddressOrKind` and `TestOnlyALiarsPenaltyOutlastsAnAbsence` in `internal/feed/roster`. `TestASlowRelayCannotEndItsPenaltyByGoingAway` is an expected failure.

**Cost.** A slow relay that is moved to a better host without an absence also waits out its ten minutes.
