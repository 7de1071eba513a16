# Testing branches, `tally follow` and joint proofs

A model that wrote none of this code tested it for about 25 minutes, on real processes on three shared cores. The findings are model-labelled.

## What held

A random load sent opens, ranges of opens, transfers, legs, holds, posts, voids, expiries, returns, mandates, limits, freezes and closes. About half were refused.
After each event, a branch's balances, histories, and statements between random indexes and times were compared with a learner's proved ones, for up to 31 accounts and 1,205 lines.

| event | result |
|---|---|
| Kills of the branch, learners and a voter; paused learners; a restored and a deleted file; a range of 60,000 accounts | Equal. The index never fell in 1,415 reads. A `follow` that ran throughout gave the same 2,603 lines as a new one. |
| A swap, and a successor that lost a payment which the branch had shown | Equal, and the payment was gone. |
| The learner pruned what a stopped branch and a paused `follow` had missed | Equal. The voters had not pruned. |
| Every node paused | It answered `--stale`, and gave nothing under `--max-staleness`. |
| Another owner, an admin or a learner as its caller; another owner's or cluster's folder; a cut file; a limit on the file's size | Refused, or it exited with the cause. |
| 9981875a's `follow`, and then this one from its cursor, across a rolling upgrade | The same 324 lines as one unbroken stream. |
| Receipts from bursts of 600, at old and new voters; old and new commands at each step of the upgrade | 9981875a's `tally verify` accepts them. |

The only differences came from a time that stands for an earlier index at a branch. A range from a time to a slightly earlier index is then empty there, and refused at a learner.

## What broke

| finding | cause and change |
|---|---|
| One flipped bit in `branch.db` made a search by time run for ever, or an account look like another owner's. | bbolt's keys and pages have no checksums. A search that misses now checks both neighbours. |
| An account's older value, as a lost write leaves it, showed an old balance at the new index. | Its checksum was still right. The head now has the sum of the accounts' checksums, which a start checks. bbolt's own check was not tried, since it reads the whole file. A page that goes stale during a run is found only at the next start. |
| A file restored under a running branch showed an older index. | The books now remember the index that they have reached. |
| A page that leads to itself overflows the stack. | It ended, like the three above, with [a store that checks every page](a-branch-and-its-disk.md). |
| A mock learner held a branch by starting its copy again and again, or by sending old states under new certificates. | The branch now leaves a node that restarts a copy, and measures lag by the state's time. A node can still draw out one copy, at 64 accounts an update, since a thin line looks the same. |
| `tally follow` named no index to carry on from when it lost every node. | It does now. |
| After `tally upgrade finish`, 9981875a's `follow` stopped for good at an operation that it does not know, sent by a newer client. | The upgrade's steps named only the checkers of statements. Readers of histories must be upgraded before that step too. |
| A branch answered a revoked credential until its next refresh, up to 30 s later. | That is how every client learns of revocations. The docs did not say so. |
| Without its check of the order, `CheckJoint` passed its tests. Taking out any of the other five failed them. | The check was right. A near miss for it was added. |

After the changes, about 2,000 single flipped bits gave no wrong or missing account. Two hid lines from the books without an error; a history that needs such a line fails at the link to it.

## Changed tests

- The deleted test that a stream gives each node a turn has an equal in `TestATailGivesEachNodeATurnHoweverLongItWasSuspended`, since both streams now run one loop.
- `TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll` has a stricter share of a larger backlog. It allows 30,000 movements in memory where it allowed 3,000, which fits a fixed budget of about 16,000.
