# Trying to be paid twice

A model that had written none of version 4 spent 55 minutes on it, ten of them lost to a stuck script. It worked as a user would, with the `tally` command and the Go client on real processes. Its verdicts are model-labelled.
It also mended what it found, and nobody else has tried to break those fixes. The host had a load of 90 to 240 on 32 cores.

## Found

| What happened | Cause | Now |
|---|---|---|
| A line repeated a transfer from before the upgrade, with exit code 0. 9981875a stopped the same file. | The ledger had no note of it. | The sender [reads histories](named-batches.md#what-9981875a-stopped) for that stretch. |
| The same, once the voters had pruned it | The first fix left out the archive. | It has half of `--timeout`. |
| Of 149,999 paid lines, 100,000 were listed to be taken out | The first fix's limit | It reads on, and says if the list may be short. |
| A file whose `000417` had become `417` was paid again under another name | Both lines had references. | Leading zeros tell no payments apart. |
| The second release's `tally bulk` paid a batch's line again | Version 4 had dropped the rule against its claim. | Voters turn the claim away. |
| So did 9981875a's, for a file with ids | Its query knew nothing of batches. | The query is refused. |
| The `--waive-before` of a message was outdated by the next run while its owner went on paying | It named the last forgotten entry. | It names the index up to which all was compared. |
| Lines that 9981875a had retried and paid were called refused | Only the first attempt's row was read. | All are. |
| `tally post 4712` said `no_hold` of a live hold with that reference, with no way on | A number is an index. | The message names `--by-reference`. A number with a leading zero is a reference. |
| `full` came with the advice to mend the lines | | The messages name the bounds. |

A number is still not guessed to be a reference. A script that posts by index, beside holds with numbers as references, would then pay another hold.

## Tried, with nothing found

| What | How much | Checked by |
|---|---|---|
| Files that were killed, shuffled, sent by two senders at once and partly paid by hand, while voters were killed and paused. Two ran with `payments` and `closed_lines` at 640, beside 100 transfers a second. | 4 files of 60,000 to 100,000 lines, 10 interruptions each | 21 balances each, against a sum of the bills |
| Transfers, holds, posts, voids and returns by reference, with a timeout of 1.5 s, while voters, notaries and learners were killed and paused | 3,800 commands, 49 faults, 21 unknown outcomes | Each exit code against `find reference`, `find hold` and the balance |
| A file of a million lines beside 40,000 transfers a second of its owner | 22.7 s, 233 MB | The balance |
| Upgrades from 9981875a with files that were finished, refused, retried, killed, and running during `upgrade finish` | 3 clusters | The balances, after following each message |
| A successor that had lost most of a finished batch | once | The balance |
| A closed batch that was partly forgotten: sorted, extended, cut and renamed | | The balance |
| Holds from before the upgrade, read by reference by their placer and their payee | | |
| Files as people save them | 172 variants of 3 files, and 24 single files | None was misread. |

## Left as it is

- A payment that the ledger has no note of, and that lies beyond the histories' limit or in accounts that the sender may not read, is paid again. That was seen with one 187,000 movements back. It is in [the limits](../docs/promises.md#paying-once).
- A run stops, and needs `--waive-before`, once its owner's payments since it began are forgotten. At 40,000 a second that takes 26 s, where 9981875a finished, since it did not compare during a run.
- `tally return` does not find a reference that is over 200,000 movements back. It says so, and takes the index.
