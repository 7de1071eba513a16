# The simulator

## Problem
The first design's model left out learners, R7, log time and swaps, and shares no code with the product. The simulator has to drive
the real core, and be cheap enough for a million seeds.

## Decisions
- **Judge signatures, not commits.** Any two matching signatures that ever left their voters count as a certificate, and all
  must lie on the final log. A check of commits alone misses the case that R9 exists for: a certificate that only a client saw.
- **Tokens for signatures.** Cores sign with a token. A real Ed25519 signature is made only when the verifier is about to see
  it, and only for a token that was released. Even so, the verifier's checks are 31% of a run's time.
- **A disk is a list of writes.** It has the store's contract (one order, a crash keeps a prefix). The store's own tests crash
  the real files at every write, so the simulator need not.
- **Bugs are planted through a build overlay.** Flags in the core would put 25 wrong branches into the product. `tally-sim plant`
  edits a copy of one file and builds with `-overlay`; a test fails if an edit no longer fits the source.

## What it found
| finding | how |
|---|---|
| **Two tails certified for one slot.** A second process, started from a raw copy of a voter's folder, held a key that the original had asked for. When that key was listed it took it up, through a shortcut meant for vouched voters, and two proven processes voted for one seat | seed 29602, the one failure in the first 50,000 of the long run |
| All three voters waited for a certificate that a crash had taken back | 2 stalls in 60,000 seeds |
| A candidate showed its key before its first mark. Swapped in under that key, it crashed, and counted as a second loss beside a wiped voter | one stall in 200,000 seeds (188173) |
| Going through every waiting message after every event | 54% of the profile; a seed took 77 ms, and 32 ms afterwards |
| A voter whose listed key it does not hold did not count itself as lost, so a stop was not reported as one | seed 5952 |
| A leader with a hung disk was chosen again and again: the followers can certify without it, so it looked best | simulated time: 256 ms latency against 28 |
| The rule that holds back a distant seat's lane fired on a healthy 140/70/90 ms triangle | simulated time: 155 ms against a floor of 90 |

## What it missed
A voter that an operator vouched for never formed a quorum with its one peer, because a proposer kept the answer that it gave
while unproven and never asked again. A test on real processes found that. The simulator always healed all three voters
after a vouch. Half of its quiet runs now end with two voters, one of them restarted or vouched for, and it found the bug at once (seed 152).

## Wrong guesses about the fault model
Two early stalls were right answers. In seed 563 a candidate lost its disk after its swap was asked for, and another voter was
rolled back before the swap landed. In seed 5952 the seat went to a second process that was then turned off. Both are two
overlapping losses, where the first design says to stop. The schedule's "one loss at a time" now counts those two cases as unfinished losses.
The checks were not changed.

## Retired machines can make a ghost cluster
The first full million ended with two forks (seeds 542833 and 605809 at b3f724a). In each, all three machines of an *old* membership had been
wiped or rolled back to raw copies, keys included, one after another, and two of them had also been rebooted. Two or three were retired by then.
They found each other, formed a quorum of all three in their old epoch, and certified a second history from there.

We looked for a fix in the protocol and believe that none exists. To those three machines the run is identical to a power cut in that epoch,
after which R10 demands that they go on, and the current voters may be out of reach. It needs two machines of one membership to be
without their data at once, which the fault model excludes if retired machines count. The schedule had counted a retired
machine's loss as finished at once, since it holds no seat. It now counts it until that machine's disk again says that it is retired.
One rolled-back retired machine, alone or beside a swap, a partition or a power cut, is still played. On 3,000 seeds the change takes away 2% of the losses.

We first wrote that only retired machines' raw copies can do this. An independent check scripted a fork without one: one retired machine cut off,
one wiped, and a sitting voter rolled back to a raw copy and rebooted. It also judged the change a narrowing of the fault model, since at most one
*sitting* voter had lost data. So this is a limit and no fix: docs/promises.md states it, and the runbook switches off and revokes a retired machine.
Refusing a quorum of all three whenever one has lost data would stop that script, but not the two seeds' kind, and a power cut during a restore would then need an operator.

With the new schedule, seeds 0 to 999,999 all pass (commit 2d52724).
They held 3.4 million kills, 9.6 million reboots, 2.3 million lost disks and 715,000 swaps. After the work on speed, seeds 1,000,000 to 2,000,089 all pass (commit 9ff83f4).
At commit 9ba316e, seeds 5,200,000 to 5,219,999 pass, and all 25 planted bugs are caught.
