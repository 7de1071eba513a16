# witness-3: a peer whose disk was full forgot what it had heard

**Found by** a model tester of the fixes to resume, marks and moves.

**How it showed.** c's disk was full while it went on hearing a, and c was then restarted. a went back to a snapshot of its memory, and the two gave a receipted index to another command.

**Cause.** The counts that a voter had heard reached its mark only with a sync of the journal.

**Fix.** The core now puts out the mark apart from syncs (`requestMark`), and the voter writes it before any message of that step. A heard count is marked before it is echoed. That covers hung syncs and catching up too.
The limits in [consensus-2](consensus-2.md) stand. The promise now says that the two must have heard each other, since a count rises only on its echo.

**Test.** `TestAPeerThatCannotSyncRemembersWhatItHeardThroughARestart` in `internal/testing/sim`.

**Cost.** Up to 20 more writes of the mark a second, each a copy in memory, now under the core's lock. Speed not measured.
