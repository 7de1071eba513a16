# Testing what a voter holds

A model that wrote none of them tested the fixes in [what-a-voter-holds](what-a-voter-holds.md) and [copies-that-tally-cannot-see](copies-that-tally-cannot-see.md). Its verdicts are model-labelled.
It ran unchanged programs as separate processes, on four cores of a busy machine. Clusters had notaries. The loaded ones took 1,200 to 3,000 commands a second and files of referenced payments, and kept 1 MiB of log.

## Finds

| find | outcome |
|---|---|
| [`release` passed in a half-done move](bugs/release-after-a-move-without-a-note.md), after a wipe or an upgrade | Fixed. After a copy by hand it remains, as the known issue `unnoted-move`. |
| [`replace` let a dead voter's disk go for copies in memory](bugs/replace-counted-voters-in-memory.md) | Fixed while any seated voter has a disk. Otherwise it remains, as the known issue `last-disk`. |

The same model wrote both fixes, and nobody else has tested them.

## What held

| try | count | result |
|---|---|---|
| A rolling upgrade from 02f908de under load, with one voter taken back and one restored, and then a kill of each voter and the learner | 1 run, 14 waits | Every wait passed within 3 s, and the balance was right. |
| Backups by both builds, checked by both, before and during that upgrade | 6 backups, 12 checks | All sound. |
| Backups, checks and audits of busy nodes: with runs, with forgetting, and with deltas | 91 backups, 91 audits of folders, 21 of the archive | None was called damaged, or short of a run or a root. |
| Releases of busy nodes | 27 | All passed. |
| Releases and trial restores of a stopped or killed voter, also once the others had pruned past its end | 3 voters | All passed. |
| Replacing dead voters under load, one with its notary, and a live one | 3 | All passed, and the balance was right. |
| A flipped, cut or deleted file of each kind in a backup | 34 | All failed the check. |
| The same in an archive | 33 | 29 failed the audit. It passed with other bytes in the label, and without an older seal or the newest run. |
| Opposite moves, paused and killed at random, with the lock's file deleted | 40 pairs | No object was lost. |
| The archive in memory, the nodes in memory, and a mixture | 3 clusters | No disk was pruned or released for memory, but for the second find. |

A pruned node that still runs 02f908de is released only once it is stopped, even if the archive never moved. The refusal says so.

## The changed tests

| test | verdict |
|---|---|
| `TestOldReferencesAreBookedOnceThroughLossAndDamage` | The old form was outdated: it had an audit pass on a folder whose runs it had damaged. The new one still demands exit code 0 and a repeated search, and now also that the voter replaces every run. A false search would fail every try, so the wait hides none. As strict. |
| `TestRunsThatNoVoterHasComeFromTheArchiveOrAreRebuilt` | The old form was outdated: it had an audit pass on a folder with no runs. The new one demands exit code 7 with that reason, and still pays again from the rebuilt runs. Stricter. |

No page was found weakened in place of a fix.

## Leads that were not followed

- An audit does not miss a run that was still in memory at the archive's last seal. That is the likely reason why it passed without the newest.
- A backup learns which runs a voter needs from a note. A voter of 02f908de has none, and one that has just been wiped may have none yet.
- A release counts the runs and roots of voters in memory, and a restore counts a backup in memory.
- An archive that was begun before rules 6, an S3 server, a network file system and real power cuts were not tried.
