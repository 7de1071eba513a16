# Bringing the set-aside work back

## Problem
Commit f68490b8 held [features and speed work](set-aside.md) that users lacked. Commit 8b2565ed, the sixth release, held a round of fixes that f68490b8 lacked. Both had changed 306 of the product's files, and both had taken rules 4 and version 4 of the ledger for different things.

## Options
| option | result |
|---|---|
| One feature at a time | Not tried. The features share the ledger, the store, the voter and the client, so each would have met the same conflicts again. |
| **All at once, and then review** | Chosen. A model resolved 257 conflicted files, and the tree built after 17 minutes. Where both sides had fixed one bug, the release's file was taken whole. The set-aside formats became rules 6 and version 6 of the ledger. |

## What was left out
| part | why |
|---|---|
| Overlapping calls to a notary | They contradict the release's drafts. The gain, from 6.5 to 3 ms, was not shown on busy hosts. |
| Signed hedges, and so the takeover in three trips | The release's rules for lost votes take every vote for the leader's. The gain was only simulated. |
| A staged restore, rereading by `O_DIRECT`, skimming the archive | The release rewrote restore, repair and the archive. |
| Spares that share a notary, `--votes-of`, `clock_wrong`, host-style S3 | They sat in code that the release rewrote. |
| Sending a batch before its notary has answered | It lets a voter that went back to a memory snapshot stop the log. The set-aside entries' latencies predate that rule. |

At 15,000 commands/s on a busy host, three runs each, the merged tree showed no gain: a voter took 16.2 CPU seconds, against 16.8.

## The wrong guess
We expected the conflicts to be the danger. **The hunks that merged cleanly were.** One made the ledger panic on a batch's line, one undid the fix that a lender reads no ids after its snapshot, and preallocated zeros undid two checks of the log's end.
New code also lacked the rules that the fixes had added to the old: a branch served keys that the voters refuse.

The release's tests caught two of these. Three reviews by models found 18 more bugs, and wrote 15 failing tests. Among them, a viewer's key could invent a balance, a post was paid twice, commands overtook each other, and one in 256 of the release's clusters skipped its upgrade.
Each has a file in [bugs/](bugs). Several of the release's tests had also come out looser, without any conflict. [One page](fault-tests-of-version-6.md) says what became of each.
