# Founding on one history, and around a hole

## Proved prefixes

`found` compared two survivors only where the longer one's file reached back to the other's end, and otherwise guessed from their certificates' times. After a fork that changed no membership, it dropped one side unasked.
Now every log must be proved to be a prefix of the longest.

| Source of the proof | Tests of `successor` that need a second `fence` |
|---|---|
| The entries in a learner's file, or `fence --prove` (the prototype) | 6 of 71 |
| Also the last 32,768 leaf hashes, in every file | 2, both with a survivor behind all that the longest has kept |

The leaves add 1.4 MB to a file. A voter's file had no earlier entries at all, so without them a voter that was one block ahead of a learner had to be fenced twice.
The archive could prove old ends too, but only up to a seal, which must itself be joined to the longest log. `--prove` reads it on the node instead.

`join` is offline, and has no such proof. So the first start decides, and its evidence lets `--override` move the log.
The prototype took any evidence file for that. But the winning side may hold one from before the founding, and would then have abandoned the only true log. So the first `join` renames it.

## A hole

With all voters lost, and one pack that every learner had pruned, `found` dropped 38,086 entries for want of 4,096. A full learner could already lend its snapshot past a range that was given up. Now a thin one can too, and its entries after the snapshot are carried in its own blocks.

The hole is named by `tally archive give-up`, and not by a flag of `found`: the new voters need that word anyway before they prune.
Carrying the whole log stays where the archive is whole, since that needs no survivor to be running.

### Lost ids

Voters that all start from snapshots read the recent ids from the archive. If those lay in the hole, they never voted.

| Option | Verdict |
|---|---|
| Take the ids from the learner's index | No tree commits to it, and one omission books a resend twice. |
| Vote without them | Every resend of a lost entry is booked twice. |
| **Found with the forgotten boundary a horizon past the last log time** | No inherited id can be later, so none is needed. Chosen. |

It costs at most one horizon with no commands, counted from the old cluster's end, and resends must be looked up. The boundary is in the genesis's base certificate, which the founding signs in an era with no entries.
An empty block was the first idea, but a verifier takes the era at that index for the successor's own.
