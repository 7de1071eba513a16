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

## The rest: a voter with no state does not vote

That fix left the moments until the ids had come. In them the voter's votes could not be replayed, so a successor could lack entries with receipts. The cause was earlier: a voter with no state could store no block, voted on, and then jumped under its own votes.

**Fix.** A core takes no turn once the state that it started with is gone, and the next starts only with a state, the ids and a block. So no jump happens under a core, and the task that borrowed ids beside one is deleted.
A voter also takes no snapshot that lies between its log's end and its journal's last vote. The blocks that a session drops are then in a journal that can still be replayed, so dyers-2 does not return.

| option | verdict |
|---|---|
| End the core only once the state must be fetched, as a model first proposed | Not chosen. The core would vote all through a rebuild that then fails, and the lender's snapshot would often lie inside those votes. On an idle log no later one comes for hours. |
| Take such a snapshot if the log needs this voter | Not chosen. That is just when the other two are nearest to being lost. |
| Replay the journal on the log that was set aside | Not built. Retention deletes that log at once, since the archive has it. |
| **End the core whenever the state is gone** | Chosen. The journal is then ahead of the log only by the blocks that were on their way to it. |

**Tests.** `TestAVoterThatStartsWithNoStateVotesOnlyOnceItHasOne` and `TestAVoterThatLosesItsStateVotesAgainOnlyOnceItHasOne` run on real processes, and both fail without the fix.
`TestAVoterTakesNoSnapshotFromBeforeItsLastVote` and `TestAVoterKeepsItsLogWhileItsGuardRefusesASnapshot` cover the snapshot. They replace the test of the deleted task. The loss in a successor was not reproduced.

**Cost.** A voter counts as down while it rebuilds or fetches its state. If the lender's snapshot does lie inside its votes, it waits for a later one, or replays the archive if it has pruned under 67 million entries. `state_missing` says which.
