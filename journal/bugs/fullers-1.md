# fullers-1: a voter that jumped to a snapshot as it ran voted on with no ids on its disk

**Found by** a model tester of the fix of [wheelers-1](wheelers-1.md), in 3 of 3 runs. That fix had left this case alone, wrongly.

**How it showed.** A running voter with no state took a peer's snapshot, and raised no alarm. When the other two were lost later, `fence` could not replay its votes, and the successor lacked an entry that it had signed and that had a receipt. `fence` and `found` warned of that.

**Cause.** Only a voter that follows the feed fetches the old ids, and a core that keeps up never does. Its own window was whole, but a replay of its journal needs the disk's.

**Fix.** A session ends once its store lacks ids, so the voter borrows them before it votes again, as the manual says. Votes from before the jump still cannot be replayed in the moments until then, and `found` says so.

**Tests.** `TestASessionEndsWhenItsLogMovesToASnapshot` fails without the check and passes with it. It tests the task, and not that a session runs it. The tester's script passed 2 of 2 runs.

**Cost.** Such a voter stops voting until another voter or the archive has lent it the ids.
