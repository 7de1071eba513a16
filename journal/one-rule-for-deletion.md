# One rule for deletion

## The problem

Six places decided whether a copy of some entries could go: pruning, the review of a log that was set aside, a wiped voter's readiness, snapshots, `restore` and `replace`.
Each had its own idea of another copy. Of 593 bug records, 151 mention the archive, and five were still open.

| Bug | What went wrong |
|---|---|
| A new loss | A learner with no state refilled a lost pack from an abandoned history. Every listing passed, and another learner pruned the last true copy. A test of the store showed it: the entry was in no file. |
| [keepers-5](bugs/keepers-5.md), [stocktakers-2](bugs/stocktakers-2.md) | A voter guessed whether its pruned folder was its own. When it guessed wrong it was ready, and the operator took the next disk. |
| [cellars-8](bugs/cellars-8.md) | A wiped voter judged what the others held from facts in the log, and rules 1 log none. |
| [janitors-9](bugs/janitors-9.md) | `replace` left the verdict to an audit, whose exit code said less than a script took it for. |

All but the first have one cause: the question went to a node that could not know the answer.

## Options

| Option | Outcome |
|---|---|
| Bind a folder to its node | Tried before, as the `holder` file. Old folders have no name, and `rsync` leaves the receiver's in place. |
| Every pruned voter looks in the archive at each start, and is not ready until then | A prototype passed keepers-5 and stocktakers-2. But an archive that is down would take restarted voters out of every balancer, and cellars-8 stays. |
| **The holder answers** | Chosen. It knows what it holds, and where its folder came from no longer matters. |

`retention.Decide` takes a purpose, the kind of copy, how well the archive matched, and how many voters hold the range. It has 960 inputs. One test compares each with a table,
and another checks seven promises that do not depend on that table.

## Choices within it

- **Automatic deletion counts only the archive.** Two nodes that each saw the other's copy could both delete.
- **Learners compare roots, not bytes,** where two voters held the pack a moment ago. Hundreds could not all read it. That costs one small request a pack, and ends the new loss.
- **Two voters, not one.** `restore` used to accept one, which could leave a single copy. It now refuses that until the archive is back.
- **`status --wait` only lists.** A voter that keeps a billion entries beside pruned ones would need 244,000 heads for roots, and needs 60 listings. So the rule has a purpose that deletes nothing, and `tally release` reads the bytes.
- **The check is paged by the caller,** eight packs a call. The node keeps no state, the command shows progress, and `--timeout` bounds a step, not the whole.
- **The caller brings the voters' word.** The holder could ask them itself, but a retired voter may not ask for a root.
- **A dead voter cannot be asked.** Failing `replace` for that would fail most replacements in a pruned cluster. It succeeds, and says to keep the disk until `tally release --config` passes.
- **A snapshot install deletes nothing.** It sets the log aside, and the rule removes that later. Whether a node may skip to a snapshot is a question about its lender. Written as an input of the rule, all of its logic sat in gathering the evidence, so it stayed in `replica`.
- **A voter still reads a log that no voter wrote,** to refuse a thin one. With the `holder` file gone it also reads a damaged one, so such a start takes longer.

## Wrong guesses

- The first draft read back the end of the pack in which a learner's log starts. A test that counts learners' requests for entries found three, where it allows none. Roots do there too.
- The holder did not look at the label, since a verified read needs none. A test with a label that hangs then saw `replace` succeed.
- A quick check by the wiped voter's peers is stricter than the old guess in one case. If only a learner has an archive, voters that hold more than a third must be given that setting.

## Polling

A check ran at every step while anything had vanished, on every full node. Between checks a step had no error, so it cleared the alarm.
Now a check's error stands until the next, and the pause grows while nothing changes. A prune makes its own check, so a longer pause delays only an alarm.

| Listings and reads by one node, on a simulated clock | Before | After |
|---|---|---|
| A voter, in half an hour with an object lost | 8,990 | 1,620 |
| A learner, likewise | as a voter, by the code | 15 |
| A voter, in the second idle hour | 2,592 | 80 |

That bounded requests and not bytes. By calculation, a large idle archive still cost 5 GB a day or more in listings, and a small one a whole head every five seconds at first.
So on a server an idle check now waits as long as its listings take at 1,200 bytes a second, and reads only a head's end but once an hour. The price is that an idle archive of over 230 million entries is no longer listed in eight hours.

## The age of a gap

Voters that all start from snapshots must know that a lost range held no remembered id. A seal's certificate bounds that, but every seal bore the newest one, so a gap looked as young as its give-up ([cousins-2](bugs/cousins-2.md)).
The log's time entries were the first idea. They are only a lower bound, since one can be logged late. Giving every seal its earliest certificate would weaken the archive as a witness against a rollback.
So only the first seal after a gap does, and it covers one pack.

## What moved

Saving, checking and deleting left `store.Store` for `retention.Keeper`. The `holder` and `unbacked` files and the logged facts of what is set aside are gone, and nothing migrates.

## What use by hand showed

On a cluster of 9981875a that was upgraded voter by voter, a release of a voter with 225,000 entries of 1 KB, beside two that had pruned most of them into a folder, took 0.4 to 0.7 s, on a busy host. With one byte changed in a part it refused, and told the operator that
the node would save the pack again. That was false of a node which does not prune, since only a prune compared bytes. A node now mends each pack that a release could not read.
