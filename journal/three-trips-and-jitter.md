# A takeover in three trips, and timeouts that follow jitter

## Problem
Two wishes pulled against each other. On hosts that withhold processors, a run of 10 s had 13 to 21 hedges, four or five changes of term,
and a quarter more batch bytes. Yet the longest gap after a real failure, 75 to 80 ms, had to fall to 60.
That gap is a silence of 13.5 ms and four trips of 14, less the 5 ms by which one follower hears the leader for longer. So no shorter timeout could do it.

All figures below are in simulated time, on round trips of 12, 22 and 28 ms.

## The fourth trip
A randomized round takes three trips. The fourth only brought the decider's signature to the other voter.

| option | verdict |
|---|---|
| Both voters sign in the round's last step, as they do on the fast path | Not built. Two such signatures can come from different rounds, or carry different priorities for one value, so the argument would be a new one. |
| Any voter signs any hedge at once | Unsafe: both survivors could sign a value that the leader's then beats. The simulator has this as a planted bug. |
| **The value names its proposer, and only that seat signs it at once** | Chosen. A certificate needs a second seat, which signs only what it knows to be decided. |

The early signature is journaled as the slot's vote, so recovery and successors treat it as they do a vote for a leader's value that lost.
A hedge proposes in several slots, but votes only in the one that it signs, so a restored disk accounts for no more certificates than before.
Two journals can now hold different votes for one slot. A successor that was given both first took a hedge that had got past the first step, and otherwise the leader's value. That [lost receipts](testing-the-voting-path.md), so it now asks the two recorders.
A hedger still prefers the leader's value if that comes late, since the other two may certify it without ever answering.

The log goes on after 67.5 ms, against 75.5. If the first hedger's value wins, it is 62.5. The value's encoding changes, so this begins with rules 4.

**Signed hedges were taken out later.** The rules for lost votes, which were written beside them, take every vote for the leader's: `Votes.Lose`, `Holdings`, `noteRecorder` and `unslotted`.
Each would have needed a new argument, for a gain of 8 ms in a takeover that was only simulated. Commit f68490b8 has them at work, with their planted bug. Commit 43d5c995 has the code beside those rules, and never calls it.
[A takeover in two trips](a-takeover-in-two-trips.md) has since replaced them.

## Who leads next
The hedge used to name the seat that would know the decision first, which was the one further from the absent leader. That seat's commands in the takeover
gained a trip, but for the whole outage a receipt that missed [the detour](the-detour.md) cost 50 ms and not 40. Now an absent seat counts with its distance to the leader.
The slowest commands in a takeover took 81.5 and 91.4 ms before, and take 83.6 and 91.5.

We first took every silent suspect as absent. With one link cut, both of its ends then named themselves, and the term changed 40 times in 3 s.
A seat is now absent only while the third voter agrees, or cannot have said otherwise yet.

## One measure of jitter
There were two formulas for a leader's silence, every follower was judged by the leader's noise, and requests for second copies had a fixed 5 ms.
Now each short timeout on a peer is at least twice the silence that this peer has lately repeated. In 10 s with a fifth of the time withheld, 5 to 30 ms at once,
and 30,000 first copies:

| what pauses | hedges before, after | second copies before, after | slowest command before, after |
|---|---|---|---|
| whole processes | 5, 0 | 1,031, 59 | 85, 98 |
| the readers of single links | 3, 0 | 3,349, 42 | 63, 74 |

A later schedule still had two hedges: each silence of three quarters of the longest replaced it, so the measure wore down from 30 ms to 9. It now only confirms the longest, and both rows have no hedge and no second copy.

The second copies did shorten the very slowest commands where they cost nothing, as in the simulator. On a real starved host they take the processors that the first copies wait for.
A leader that fails on such a host is also found later, after up to 60 ms.
The factor later went back from 2 to the 1.5 that the fifth release had and tests. The simulator's tests of jitter pass with both.

The factor is 1.5 again, since twice made a margin of 80 ms after two silences of 40, where the released test allows 60. The simulator's tests of starved hosts and hiccups pass with either. The table was not measured again.

## A bad moment on one link
On separate machines the lead left the best seat twice when one link's round trip rose to 88 and 148 ms for a moment. We guessed that a hedge for a general stall
had picked its leader from that instant's round trips, and made it keep a leader that still proposed. No schedule showed a difference, so that was taken out.
The true cause was the hedge against an ailing leader, which needed only the hedger's own link to be late. It now needs both of the leader's links.
Over six such moments of 200 ms the lead moved twice before, and never after.
