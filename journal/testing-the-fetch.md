# Testing a voter's fetch from several sources

A model that did not write the fetch tried to make it hang, spin or take a wrong range. The judgements are model-labelled.

## Runs

Five `tally-lab` scenarios ran once each, side by side on nine cores of a busy host: 30 s at 3,000 commands/s, with three learners.
Voter c was down from 2 s to 20 s. Every check held in each.

| Besides that | How c caught up | Recovered after |
|---|---|---|
| No learners | 59,710 entries from both voters in 0.9 s | 2.0 s |
| All learners isolated from 4 s to 20 s | 59,953 from both voters in 1.4 s, cut short | 2.4 s |
| All killed at 20.5 s, for 5 s | 62,223 from both voters in 1.3 s | 2.8 s |
| All paused at 19.5 s, for 8 s | 66,406 from both voters in 1.9 s | 4.1 s |
| A swap of b, asked for at 10 s and logged at 24.6 s | 4,312 from the learners, left after 1.1 s; then 62,492 streamed from a in 1.6 s | 4.2 s |

Voter c used 3.8 to 4.2 s of CPU and at most 216 MB in each, so there was no sign of spinning.

The runs did not reach a fetch that learners finish, the tail after it, or a learner that dies within a range. They were too short to show a slow leak.

## Read, and not run

- **Prunes and damage.** A read that meets damage is repeated only if retention or the index moved under it. True damage is then met again, and reported.
- **A repair** skips every position before the last prune, even in a file that the prune spared. Whether one is ever asked for there was not established.
- **The orderly stop** waits for the listener's queue within the drain's 3 s.
- **`BookAs`** can fail with `ErrUnavailable` when it reaches no voter. That speaks of this try alone: an earlier `ErrUnknown` under the id still stands.
- **The link's window and the admission window** showed no fault.
