# core-6: a voter that failed back to its first disk stayed displaced

**Found by** a model tester of the core (agreement, links, marks and membership).

**How it showed.** A voter failed over to a standby, which was then lost. On its first host and disk it caught up, and stopped voting for good.

**Cause.** Its old mark proved the old key, and nothing cleared `displaced` when the log showed a later one.

**Fix.** A displaced process that has heard both peers for 10 s starts a new core, as a restart would, and asks for a new key. Peers send to it only while they hear no holder ([core-1](core-1.md)).

**Test.** `TestAVoterThatFailsBackToItsFirstDiskRejoins` in `internal/voter`.

**Cost.** An old process that was left running takes the seat once the holder has been away for 10 s. The holder is then the displaced one, with its alarm.
