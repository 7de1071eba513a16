# The ids that a voter borrows with a snapshot

## The problem

The [independent check](independent-check.md#bugs-found) left a cluster down once, at 4,000 commands/s. Its folders confirmed the cause.
Voter `a7` started from a snapshot at 84,956, had reached 94,936, and its store said that it lacked no id. Voter `c` held 1,974 ids
that `a7` lacked and that `a7`'s log had not forgotten. All lay before the snapshot, and the newest was 506 ms past `a7`'s boundary,
where that of `c` was 512 ms further on. A lender sends the ids after *its* boundary, and the borrower started its core at its own.

One such voter builds a tail that nobody else signs. Two with the same hole could certify a duplicate, which would break P7. That takes two voters
that have borrowed, both still behind their lender's boundary, and a slot that they expand again; it was not seen.

## Options

Only the last was built. The rest were reasoned about.

| option | verdict |
|---|---|
| Start the core once the log holds a block made after the loan | It never comes when the other two wait for this voter. |
| The borrower names its boundary, and the lender refuses if it has passed that | The boundary moves every 256 ms, so a borrower that trails by more never succeeds. |
| The lender keeps the ids back to its snapshot's boundary | Retention would have to hold more, the snapshot does not record that boundary, and earlier releases do not keep them. |
| Store the lender's boundary, and have the voter wait for it | It needs a new record and checkpoint field, and backups, lookups and lending must each honour it. |
| Judge by the time and size in the feed's offer | The boundary can move while both stand still. |
| **Hold the ids in memory, and store them once the log has reached the lender's boundary** | Chosen |

The store's one flag now means what it says, and no stored format changed. The record that clears the flag follows the blocks in one stream, so no crash keeps it without them.
A restart before that borrows again. A backup copies the ids at its source's last certificate, and the log up to that same one. A learner or spare that took
a snapshot has the flag set until it runs as a voter, and then takes the same path. So does a voter whose old ids were damaged.

The boundary is that of a certificate which the lender holds, so the feed can bring it while the cluster is stalled. If the lender goes away first, the log stands
still, and after a second the voter borrows from the other one. The price is 56 bytes an id in memory meanwhile, and a core that starts after the catch-up and not during it.

## Earlier releases

The boundary travels as a last id with the highest index, which 448965f skips as it does any id past its snapshot. A lender on 448965f sends none, so the
borrower then reads the boundary off the certificate in that lender's snapshot offer. If that lender has no snapshot to offer, the borrower waits for the other
voter, a snapshot or the upgrade. A hole that 448965f has already stored cannot be seen. It closes as the log passes the lender's old boundary.

## The crash at each start

Signatures are matched by the chain hash. The voter journaled a pair that was not of its own tail, its verifier refused the block, and the journal gave the same pair at each start.
A healthy voter would have done likewise with the odd one's signature, so stopping the voter that notices is no cure: it may be the right one.

Verifying every signature in the core would add a check to each slot, under the core's lock. So the core verifies only after the first refusal in a process: the voter logs
an error, starts its core again, and from then on drops the signatures that are not of its tail. The two that agree certify, and the third takes that block from the feed.
On a copy of `a7`'s folder, the old build exited within 20 ms and the new one kept running.

## Tests

Three tests in `internal/replica/ids_test.go` failed before, each with 404 of 904 ids. `TestAVoterOutlivesJournaledSignaturesThatAreNotOfItsTail` failed with the
same exit as `a7`. `TestVoterGetsItsIDWindowWithASnapshot` hung after the fix, since it demanded the ids with no block after the snapshot, which is the bug's own state.
It now gives the voter the log first, and every assertion stands.

`tally-check` then ran at 4,000 commands/s with retention and fresh seeds. The bug had shown in one schedule of seven, by timing, so these runs show more that the fix broke nothing than that it works.

| run | schedules | faults | snapshots that voters took | failed |
|---|---|---|---|---|
| the fix | 12 | 302 | 24 | 0 |
| upgraded from 448965f | 12 | 332 | 16 | 0 |

The simulator passed 6,000 fresh seeds from 1,089,652,166. It plays neither snapshots nor the verifying core.
