# Slow steps carry the proposer's role along

## Problem
When the leader dies, the closing slot takes three randomized steps and an exchange of signatures between the two
far voters (28 ms apart). As round trips that is 98 ms before any detection delay, and the target for the whole gap is 100 ms.

## Options
1. As in the paper: each step returns to its proposer (commit 6f99046).
2. Each request carries the sender's own recorder's answer. The receiver then holds a quorum for that request, and goes on as its proposer (commit b928d80).

Three alternating runs of each on an idle 32-core VM, at 40,000 commands/s with two learners. The fault run is 18 s, with
the leader killed and later paused. Times in ms.

| | returning | carried along |
|---|---|---|
| longest gap | 153, 142, 133 | 87, 85, 84 |
| p99 in the 5 s after the kill | 145, 154, 146 | 94, 87, 97 |
| slowest command | 273, 271, 223 | 164, 171, 171 |
| fast path off, p50 | 146, 129, 105 | 70, 69, 69 |
| fast path off, p99 | 252, 178, 144 | 94, 99, 94 |
| gap in simulated time | 112 | 70 |

Both saved the full rate with the fast path off. The second option is six lines, and it won everywhere.

## No stagger
The first design staggers the hedge delays. We do not, for a dead leader. If both followers hedge at once, each receives the other's
first request, both see the same two first proposals, and both decide after three trips. The next leader then need not wait a fourth
trip to hear of it. With three live proposers a second round is sometimes needed, which costs time and nothing else.

## The hedge delay
A fixed 18 ms was our first choice. On a machine with a load average near 50, the lead then moved 65 times in 22 s, as every scheduling
pause looked like a death. The delay now also covers 1.5 times the longest recent silence that ended by itself. Silences over 100 ms
do not count, so a real fault does not make the next one slower to find. [failover.md](failover.md) narrows what counts further.

The handover to a better seat first needed one unbroken second of evidence. With noisy round trips that took 5 to 6 s, because one
contrary sample started the wait again. Time now counts for and against the rival.

## Not tried
A deputy with the second-highest priority cannot decide in one step: a quorum that includes the dead leader's recorder may still
carry the leader's value forward. Two-phase Paxos for the closing slot would save one trip (14 ms) and give up the randomized rounds.
