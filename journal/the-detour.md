# Receipts from the follower while a voter is out

## Problem
In `kestrel.json` on separate machines, seven in ten of the commands over 50 ms came in the seconds when voter a was out. Its clients
then go to b, 12 ms away, and b's quorum is a round trip of 28 ms: a floor of 40, with no room for a real network.
But the follower c holds the certificate first. From a to b to c and back to a is 6 + 14 + 11 = 31 ms.

## Options
| option | verdict |
|---|---|
| Send each command to both voters. | Not built: it doubles the payload on the links of a bare quorum. |
| Choose the leader for the absent region's clients. | Not built: under either leader their floor stays at 40 ms or more. |
| Let each client try both ways and keep the faster. | Not built: the answer follows from who leads, which a voter can simply say. |
| **Send the command to the leader, and only its leaf to the follower,** which sends the receipt when it certifies that leaf. | Chosen: 32 bytes a command, and the receipt is verified as any other. The follower owes nothing, so the leader's answer still stands behind it. |

## Numbers
One VM, data in memory, two learners, 16 s with the leader killed for 7 s. Three alternating runs, in ms.

| | 448965f | with the detour |
|---|---|---|
| p99 of the run | 44.5, 46.1, 44.4 | 37.9, 39.7, 34.7 |
| the median second's p99 while a is out | 44.3, 44.7, 44.3 | 35.0, 34.7, 34.4 |
| p50 in region a meanwhile | 43.1 to 43.3 | 33.4 to 33.7 |
| voter c's CPU seconds | 22.1 to 22.5 | 24.7 to 25.6 |

A resend of an id that is already saved gains nothing, since no new leaf is certified.

## What went wrong
- The first test of a follower that answers nothing failed because it measured the moment of the kill. It got a step that waits for the client to settle.
  The independent check then found that it also passed with no detour at all, and it now demands one.
- All users shared one bound on expected leaves, so one user's junk could turn off everybody's detour. Each now keeps a share.
