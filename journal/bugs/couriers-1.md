# couriers-1: a reboot made an honest relay `slow` for ten minutes

**Found by** a model tester of the feed's newest fixes.

**How it showed.** Of 16 relays that were stopped for 9 s, 4 came back as `slow`.

**Cause.** The fix of [wardens-3](wardens-3.md) kept a penalty across an absence. A stopped relay's children often complain before its silence is noticed.

**Fix.** That part is undone: an absence ends `slow`. It does not end `liar`.
Calling a relay before it is made `slow` was tried first. That relieves a narrow one a second later, and `TestUnequalLinks` failed with a lag of 3 s.

**Test.** `TestOnlyALiarsPenaltyOutlastsAnAbsence` in `internal/feed/roster`.

**Cost.** A relay that really is slow is tried again after each absence, as in the last release.
