# first-notary-1: a snapshot from amid the taking of a first notary forked the log

**Found by** the simulator, at seed 1298. No release had it.

**How it showed.** Voters went back to memory snapshots. One was from after that voter had been given its first notary, and before the log listed a key under it. The simulator was then narrowed to take no such snapshot, which a model reviewer objected to.

**Cause.** Since the fix of [drills-4](drills-4.md) a voter keeps its key until the next is listed. With a first notary that key had no record, so nothing refused the snapshot.

**Fix.** A voter that knows of a notary says nothing without a record. Before it is given its first, it opens a record there. The appointment silences its core, and the next start binds the listed key to that record.
It then changes to a second record of the same notary, as in any change, so that copies from before hold no listed key. A start that finds a first notary and no such record gives its key up, as in the fifth release.
The simulator takes those snapshots again.

To open the record after the appointment would not do, since a snapshot from between the two would open another.

**Test.** `TestASnapshotFromAmidTheTakingOfAFirstNotaryIsRefused` in `internal/testing/sim`, and `TestASnapshotFromBeforeAFirstNotarysKeyIsListedIsRefused` in `internal/ops/operator`. Both were seen to fail before, the first with a fork.
Seed 1298 now draws other faults, so the first test keeps the case.

The simulator then found a fault of this fix, at seed 1029. A second notary could be appointed while the first was still being taken, which cost the voter its key. That is now refused, as amid any change.
`TestAVoterTakesItsFirstNotaryWhollyBeforeAnyOther` was seen to fail without that.

**Cost.** The voter pauses twice, and its notary keeps one more record. A first notary that comes by the settings, or a crash just after the appointment, needs both peers for a readmission.
