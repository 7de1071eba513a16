# Testing the upgrade to version 6

A model that had written none of it upgraded real processes by the changelog and the runbook, for half an hour on a heavily loaded host. Its verdicts are model-labelled.
Nothing was lost, paid twice or forked. The changelog's steps were wrong in [four places](bugs/upgrade-steps.md).

## What held

| Tried | Result |
|---|---|
| Four minutes of mixed builds with notaries and pruning. Processes went forward and back, were killed alone, in pairs and all together, or were wiped. Both programs paid and placed holds meanwhile. | 77 payments and 76 posts were each booked once. The sixth release's audit passed before the switch, and the new one's after it. |
| Pruned voters of either build lost their snapshots beside the other build, one at a time and all three together. | Each came back and voted. |
| A cluster of 9981875a with 14,602 dated references, nearly all forgotten, and a hold with no reference. `upgrade finish` was killed six times, and voters were killed between the runs. | The hold stopped both programs' `upgrade finish`. 37 old bills under a new date or none paid nothing. Older holds ended by their references. |
| The same, with a pack missing, a byte of it flipped, and the whole archive away. | `--dry-run` named the entries and exited 4 each time. |
| The same with a pack lost for good, `--without-entries` and three `--notary`, killed three times. | It finished. Of five old bills, only the one in the waived range was paid again, as the runbook warns. Each run waited one `--timeout` at the hole. |
| About 70 commands in the sixth release's style, by both programs, before and after the switch, compared by exit code and JSON fields. | After the switch only the changelog's changes showed. Both programs verified all receipts and statements. |
| A hold of 8 s across the switch, a learner that was left behind, and a voter that was started on the old build afterwards. | The hold ended, and both nodes caught up on the new build. |

## The checker's seed 31

It failed in "the final reads", which give one minute for the whole log from every node. The tester had run two other clusters on the same three cores.
The record shows no stall: each node took 10 to 14 s for 100,000 entries, with no gap over 0.8 s, and the minute ended at the fifth node. Nothing was judged against the log.

One more run, with the same binaries and limits and no other cluster on those cores, was to test that explanation. It passed, and so did seed 32.
The limit is unchanged. A slow roll makes a longer log (100,000 entries against 63,000), so an upgrade schedule can miss that minute on any starved host.

## Not tried

An archive on S3, a conversion in a successor or of millions of references, and clocks that leap during the roll.
