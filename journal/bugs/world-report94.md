# world-report94: an archive that could not be read raised no alarm

**Found by** a model tester, with a gateway that refused the parts as a cold storage class does. A listing that shows a deleted object (inventory-22) was known by reading.

**How it showed.** Reads of old entries failed, and no voter had an alarm.

**Cause.** A check read one head, and believed the listing for its parts.

**Fix.** It asks for each part of that pack, and stays with a pack and group that fail.

**What is left.** A fault of a single pack shows only when its turn comes.

**Test.** `TestAPartThatIsListedButNotGivenRaisesASteadyAlarm` in `internal/retention`.

**Cost.** One small request for each part of the pack in turn.
