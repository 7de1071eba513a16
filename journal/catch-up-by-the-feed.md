# A voter catches up as a learner does

## Problem
A voter can fall behind in many ways: one lost message, a pause, a restart, a wiped disk, or being a newcomer. The
first design's model has a separate message that carries decided values and batches, and the first design has a joining voter "take the
ordering state from a voter". That is two or three catch-up paths, each needing its own bounds, pacing and tests.

## Options
1. Keep recent decided slots in the core and replay them to a laggard; use the feed only beyond that. Small gaps heal in one
   round trip. But there are two mechanisms and a seam between them, and rare paths are where the bugs live.
2. Make the ordering state part of every block, and let any block be a place to resume from.

## Choice
The second. A tail's chain hash is the SHA-256 of the ordering state (the previous hash, the value's hash, the next slot, the
boots, the leader and the lane positions: 130 bytes). The verifier checks it like any other part of a block, so it can come
from anybody. The id window is a function of the log and of the forgotten boundary, which is in the tail, so it needs no
transfer either, except after a snapshot. The core has one entry point for all of it, `Adopt`, of about 30 lines.

While it follows, a voter keeps the last second of live batches and proposals. Once the feed reaches them, it votes.

## Cost
A voter that misses one proposal waits 36 ms before it turns to the feed, then pays for a TLS handshake. Its own clients hedge meanwhile.

## What went wrong
- Lag was first judged against the furthest position that any peer had ever announced. The simulator stalled on 2 of 60,000
  seeds (41690 and 58978 at the time): a voter announced a certificate, lost it in a crash before it was synced, and all three then
  waited for a position that none held. A claim now lapses unless it is repeated.
- We expected a voter that is cut from the leader to win the lead by hedging. It never does: it follows the feed, so the slots
  that it hedges in are already decided. In simulated time its clients stayed at 52 ms against a floor of 28. The leader now
  hands over by itself, from the link measurements that the third voter passes on.
- The feed alone was not enough. When whoever leads is slowed anew every second, the voter just healed lacks half a second of the
  log and is needed for the quorum at once. Its feed began with a handshake, often with the slow voter, and the lab showed a gap of
  500 ms at each change (p99 560 ms at 4,000 commands/s). So a little of the first option came back: a stalled voter retells the last second of
  decisions over the peer link, with messages that already existed. With no feed at all the gap in simulated time is 66 to 104 ms.
