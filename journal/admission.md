# Where the queue forms

## Problem
Under overload Tally collapsed. A voter took 16 MiB whatever it could save, so on a narrow link over a second of commands queued between the voters.
Status messages waited behind them, and the queue was taken for a fault: second copies, relays and new terms followed, and clients hedged into it.
Voters could refuse only after the bytes had come, so the backlog of a region that returned pushed the healthy regions' commands out.

## Options
| option | verdict |
|---|---|
| Credit alone | Tried before this design: no refusals in healthy regions, but their p99 stayed at 73 to 134 ms. Credit acts a round trip late, and a crowd that wakes at once overshoots it. It also does nothing for old clients. |
| Stop reading a socket, and let TCP push back | Not built: pings wait behind the data, so a busy voter looks silent, and megabytes of commands sit where they can be neither refused nor moved. |
| A fixed, smaller bound | Not built: 4 MiB is 15 ms at the top rate and 400 ms at 100 Mbit/s. |
| Measure each resource: link, disk, applier | Only the link is, since it says so at once. The rest differ by host, and may be another voter's. |
| **A window that follows the lane's delay, turns for what does not fit, and credit to keep that queue short** | Chosen. The turns isolate streams exactly and at once. Credit only has to be roughly right. |

## The window
`admission/window_test.go` models three lanes behind one bottleneck, at twice its capacity. Each step below was a failure there.

| design | used | p99 in the lane, ms |
|---|---|---|
| Vegas: rate times (least latency + 12 ms); raise the base when a cut brings no relief | 100%, and 81% on a longer way | 70 to 85 |
| All three halve their windows at the turn of each second, to measure the base | 94 to 100%; 79% | 49 to 83 |
| The same with pacing | 99%; 93% | 48 to 102, and one lane got a sixteenth |
| **Growth from the measured rate, and no cut below half** | 99%; 98% | 40 to 49 |

- A lane cannot tell a longer way from a queue that the other lanes keep full. Judged alone, each raised its base in turn, and the queue ratcheted up.
- Commands that enter together are answered together. Without pacing they went round as one lump, which queued behind itself while the bottleneck idled.
- Multiplying the window acts on news that is a round old, and overshot after every probe.
- On a host with a load average of 100, the least latency was far below the usual one, and the window starved the lane at a fifth of what it could save.
  The base is now a mean, and only a round's least latency can cut the window.

## Narrow links
A quorum needs only the quicker of a voter's two links, so the lane's delay says nothing of the other. With all links capped alike, the far one fell
300 to 500 ms behind, its voter's lane starved, and relays filled the rest. A lane now also waits while either link has a backlog, if both are narrow.

## Clients
The hedge budget gave every client four copies and five trials a second, so copies grew with the crowd. A late command now causes only a ping.
A voter knows better than its clients whether it is cut off, and says so with a credit of zero. It goes by whether its batches still reach a peer, which no queue changes.
The race against a second voter stays as the safety net for whatever a voter cannot see. The submit path's named durations went from 25 to 6, and four multiples of those.

## Between voters
Asking for a second copy only once a lane has stopped growing failed one simulated test, with gaps of 400 ms. A healed link keeps delivering what was sent while it
was slow, which looks like a queue. The lane is now also asked for once the log has stopped.

## Measured
One 32-core VM, data in memory, no learners. Times are in milliseconds. Where the last release is given, the two alternated.

| scenario | 536a348 | with admission |
|---|---|---|
| offered 450,000/s for 8 s: thousands saved for each second of load; changes of term | 185, 265, 362; 15 to 20 | 255, 291, 267; 0 or 1 |
| `burst-on-doubling.json`, p99 | 43.4, 44.5 | 41.8, 42.5 |
| `crowd-grey.json`, p99, one run | 68.6 | 59.5 |
| region b cut off for 6 s of 18, p99 in a and c, one run | | 48.1 and 33.5, all saved |
| `capped-disks.json`, saved under overload | | 24,000/s, about all that 32 MiB/s holds |
| `capped-links.json`, saved under overload | | 15,000/s with the window alone, 18,000 with the wait for links, 23,000 with no second copies |

## Not solved then
[Later work](full-links-and-disks.md) took up the links, the disks and the lanes' shares.

- Links of 100 Mbit/s could carry about 32,000/s. The first second of overload overflows the path's queue before any delay shows, and a change of term follows.
  Afterwards p99 takes about 2 s to come under 50 ms.
- Under a processor limit the lanes do not share equally. A voter whose applier is slower than the others' sees more delay, so its lane shrinks, and its clients stay.
- The highest rate is about 270,000/s. 200,000/s held a p99 of 34 to 47 for 20 s, and fell to 160,000 once the log had filled some 14 GB of the VM's memory, probably on untouched pages.
  The goroutine that applies the log is the limit, at 2.7 µs an entry after outcomes' hashes left it. Twice the window's delay, or 16 threads, changed nothing.
- In the crowd, nearly all that is over 50 ms comes from the leader's pauses of 60 ms, where a takeover is no quicker than waiting.
- On capped disks, all three voters' syncs took up to 500 ms for a second or two after the overload. We suspect the snapshot; pacing it did not help in one trial.
