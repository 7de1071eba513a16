# known-9: two opposite moves could delete both copies where locks do not reach

- **Found by** a model's review of [movers-1](movers-1.md), by reasoning.
- **How it showed.** With the lock's file deleted, as if each host had its own locks, a move that was paused beside one in the other direction went on to empty the place that the other had filled.
- **Cause.** Only a file lock kept two moves apart.
- **Fix.** A move deletes by renaming into a folder of its own, which any later move into or out of that place removes. [The options](../copies-that-tally-cannot-see.md).
- **Test.** `TestAMoveLosesNothingToOneInTheOtherDirectionThatNoLockStops` pauses the first move at every object.
