# Testing the voting path

A model that wrote none of it spent 35 minutes on the [three-trip takeover](three-trips-and-jitter.md) and on [a vote's way to the disk](a-votes-way-to-the-disk.md).
It looked for a fork, a lost receipt or a stopped log. The verdicts are model-labelled. The host's load was 90 to 300 on 32 cores, so only counts mean anything.

## A successor could drop a receipt
A successor that is given two journals follows one. Where their votes differed, it took a hedge that had got past the first step, and otherwise the longer journal.
But the third voter may have decided either value, and given a receipt with a survivor's signature. We compared every pair of current journals at each new certificate
in the simulator. In 8 of 300 seeds the rule preferred the losing vote, or tied.

| option | verdict |
|---|---|
| More grades of "ahead" | The journal that knows the winner is often not the hedger's own, so no grade of a voter's own hedge can be right. |
| **Ask the two recorders** | Chosen. They are a quorum, so the best proposal of the later step is the only value that can have been decided. |

The recorders' ranks tell only if both journals are current, and two survivors mostly found a successor because one is not. So `found` now refuses any two votes that differ, and the ranks only advise.

A round's last step counts as the one before it, since losing proposals still reach it. Without that, a race of three proposers finds a wrong choice within 100 seeds.
The new rule chose rightly in all 444 contested pairs of 400 seeds. No real cluster was caught in mid-takeover. The argument needs both journals to be current for that slot:
one that is cut short inside those milliseconds can still outrank a true one.

## The rest of the takeover

| question | answer |
|---|---|
| Can a voter sign two tails for a slot? | Its one vote and the decision, as before. Its own recorder has passed the first step before it votes for its hedge, so a late leader's value cannot replace that vote. |
| Can two certificates conflict? | We found no way. Only the named seat signs a hedge undecided, and a voter that lost its disk is proven only in later terms. |
| Can a decided slot lack two signers? | A decision outranks any vote, in memory and on replay. |
| What if voters differ in their rules? | A value with no hedger takes the fourth trip. We only read this: the simulator switches all three voters together. |

The simulator caught all 3 planted bugs of R5 and all 17 of R16.

## Real processes

| run | result |
|---|---|
| `tally-check`, seeds 3, 3105969180 and 38525034146 | All passed, once each. A schedule took 104 to 148 s, and nothing is printed until it ends. |
| `tally-check`, nine fresh seeds | One failed: 181608004658 did not read the whole log from every node within the minute. The checker itself had stalled for 38 s. The last node got its turn with 6 s left, and served 37,368 of 67,254 entries in those. We take that for starvation. |
| The lab's `power-cuts`, `notary-faults` and `damaged-disks`, on a real disk, with one learner and 1,000 commands of 3.5 KB a second | Every check held. We did not count how many segments were zeroed ahead. In `power-cuts` the log stood for 36 s, since each cut came before the wiped voter was readmitted, and the last restart took 11 s. |

A full commit queue and a disk that fills while it is zeroed got tests in their packages, which passed at once. Neither was tried on real processes, nor was `blackouts`.

## The changed tests

| change | verdict |
|---|---|
| Rare loss with jitter, and two loans of ids, are ordinary tests | As strict: the same paths, seeds and limits. |
| A repeated silence gives a margin of 80 ms, not 60 | It pins a formula that changed on purpose. |
| Opening a used record is refused, and a notary costs one call | Stricter. |
| Planted bugs in new words | Those of R5 and R16 are still caught. Those of R10 were not run. |
| A store writes each byte once | The same body under a new name. It says nothing of a voter, which may now write each byte twice. |
| `notarised-sitting` went back only to images more than 11 syncs old, not 4 | **Weaker, and tightened.** It takes 4 again, and also any image whose notary has recorded a sync that it had not begun. |

That last change weakened no promise. The tighter test first failed at seeds 269 and 2363. In both, an idle machine went back and kept its key, which the notary allows if it writes the very same sync again.
The simulator then went on to other faults as if that disk were current, while its operator refused to vouch for it. Both now count it as current, and seeds 0 to 4,999 pass.
