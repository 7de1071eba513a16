# fullers-1: a voter that jumped to a snapshot as it ran voted on with no ids on its disk

**Found by** a model tester of the fix of [wheelers-1](wheelers-1.md), in 3 of 3 runs. That fix had left this case alone, wrongly.

**How it showed.** A running voter with no state took a peer's snapshot, and raised no alarm. When the other two were lost later, `fence` could not replay its votes, and the successor lacked an entry that it had signed and that had a receipt. `fence` and `found` warned of that.

**Cause.** Only a voter that follows the feed fetches the old ids, and a core that keeps up never does. Its own window was whole, but a replay of its journal needs the disk's.

**Fix.** A session whose store lacks ids borrows them while it goes on. Its votes still cannot be replayed in the moments until they have come, and `found` says so.

**A first fix was worse at one moment (dyers-2).** It ended the session instead. The next tester showed that this dropped the certified blocks which waited to be stored: if the last peer was lost within 0.1 s of the jump, no successor could be founded, in 3 of 4 runs.
No new tester has tried the present fix. It is nearly the patch that the finder of fullers-1 had tried.

**Tests.** `TestASessionWhoseLogMovesToASnapshotGoesOnAndAsksForTheIDs` fails without the check and passes with it. It tests the task, and not that a session runs it.
The script of fullers-1 passed 2 of 2 runs, that of dyers-2 passed 4 of 4, and those of wheelers-1 and 2 still pass.

**Cost.** One loan of ids beside the voting.
