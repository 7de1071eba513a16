# Trying to book an old reference twice

A model that had written none of [the runs](references-on-disk.md) or the deltas spent 25 minutes on them, on real processes without notaries, and in the lab with them. Its verdicts are model-labelled.
Nobody else has tried to break its fix. The host had a load of about 110 on 32 cores, and all files were in memory.

Nothing was booked twice, no look-up or balance was wrong, and every voter took references again.

## Found

| What happened | Cause | Now |
|---|---|---|
| A new reference was `too_old`. | Its voter was paused while the first run was made. | Fixed, as [unsearched-1](bugs/unsearched-1.md). |
| A voter deletes a run that an operator is copying in. | It takes half a file for a damaged one. The tests' runs are too small to be caught halfway, and a real one has 78 MB. | A file that appears counts only once it has its end. |
| The runbook's `cp` fails if `runs/` itself is lost. | A voter makes the folder only to save a run. | The runbook copies the folder. |
| The test of [K15](bugs/K15.md) ran nowhere. | It had left the list of expected failures, and kept their build tag. | It runs. |

## Tried

| What | Size |
|---|---|
| Nine senders, each tied to a voter, pay, race, resend, hold, return and look up. Meanwhile: pauses and kills past a search's expiry, wipes, an old backup, a raw rollback, a swap, and flipped, truncated, deleted and foreign runs. Once with pruning and an archive, once with neither. | 4,600 and 4,900 references in runs of 64 |
| The same senders through four changes of `recent_references`, two voters that cannot write runs, a successor with two new voters, a run that all three lose, and forgetting every run | 5,000 |
| References and files booked by 9981875a, a rolling upgrade with a step back, and those files again from runs, also without their leading zeros | 23,000 |
| Two batches of the same references in opposite orders, while voters are killed. Then all runs are lost, and rebuilt by an audit. | 150,000 in runs of 2,048 |
| In the lab, one or all voters cut off for 5 to 7 s, and three power cuts | 22,000 |
| A build whose voters leave rows out of searches, and refute none | It booked twice. The audits of a folder and of a learner named the search. |
| Deltas and scattered numbers: an upgrade with a step back, kills in the middle of a delta and of two folds, flipped deltas, deleted hashes, a wipe and a restore | Two runs with 500,000 accounts. 400 balances were right on four nodes. |

In the first and the last, one voter ran without AVX-512. The first did not follow up payments that got no answer, and its balances were four payments and one above those that did. A third run of 6,900 followed them up, and its balance was exact.

Not tried: runs of the default size, expiry after 90 days on real processes, a kill aimed at a merge, and a disk that is really full. A test now fails two voters' writes of runs with `ENOSPC`.
A sixteenfold overload of 4 Mbit/s links, meant to make searches expire for ever, ran out of time with and without runs, and shows nothing.

## The alarms

`runs_outgrow_host` was silent below four million rows, however small the disk. It now looks ahead to that many, and no further, since a burst says little of a week.
A voter whose own catalog has a wrong root raised `search_refuted` too, and named a sound seat. Two voters cannot tell which of them is wrong, so it now asks the third.

## The changed tests

| Change | Verdict |
|---|---|
| K15 lowers `recent_references`, and demands `duplicate` | It demands more, and now runs. Only the keeper's tests wait for the disk. |
| Half of the checker's seeds use runs after 4 s | The judge is as strict. Those seeds no longer meet forgetting under faults, and none forgets a run. |
| `heralds-1`, `herds-7` and `wardens-3` pass | Only the call that fails them has changed. |
| The client's model sets its timer by `moveTick` | No limit has changed. |
| A long span may take 188 MiB, and not 150 | The test was new, and injects no fault. That it fails without the arena's move was not checked again. |
