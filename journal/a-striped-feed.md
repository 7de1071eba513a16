# A striped feed

The relay tree missed its goal: staleness p99 was 206 to 249 ms at 400 learners and 409 at 1,000, and on links of 1.5 times the log it collapsed, because a relay
sent the log three times. A prototype that ordered and stored nothing compared designs on 45 VMs, at 40 MB/s. Staleness p99, in ms:

| | one tree | two trees | 16 plain stripes | 16 of 20, coded |
|---|---|---|---|---|
| uncapped | 110 | 108 | 61 | 49 |
| links of 1.5 times the log | over 3,000 | over 3,000 | 83 | 75 |
| those, with three learners and a voter silent | | | 350 | 114 |

So we built coded stripes. The tree is in history before "Feed learners by sealed Reed-Solomon stripes, and delete the relay tree".
[congestion-in-the-feed.md](congestion-in-the-feed.md) has what went wrong on narrow and lossy links.

## Who cuts the blocks

The prototype had all three voters cut identical blocks by the clock. Real voters hold certificates for different slots, so that needs a rule in the consensus core
that certifies agreed ends.

| option | verdict |
|---|---|
| Ends derived from tails, and certified by the core | Not built. It puts the feed's needs into the one part that must stay small. |
| Voters seal in rotation | Not built. Each needs the last one's end first, and the bursts stay as large. |
| One sealer, replaced when the heads complain | Not built. Overloaded heads would cause takeovers, whose duplicates would overload them more. |
| One sealer, replaced when the other voters miss its notices | Built. |

With one sealer the certificate can lie inside the coded bytes, so no relay can garble it, and one voter feeds each head.

We were wrong that one voter could send all 1.25 times the log. On separate VMs, whose tunnels carry 100 to 150 MB/s, a backlog with a floor of 80 MB/s took receipts'
p99 to 450 to 1,600 ms after a release. Now the sealer sends the other voters each seal, and they remake the block and send a third each: at 40 MB/s the voters sent
755, 775 and 822 MB in 12 s, lanes included. That costs a trip between voters, so it starts at 16 MB/s. With that and a gentler floor, a release left p99 at 39 ms.

## A herd

If every learner lacks the same 50 MB, ranges spread badly: twenty heads ask the voters for the same piece, and then twenty children ask each head. We reckoned a
quarter of the links' rate at best, and did not build it. The sealer waits for the heads instead, and sends the backlog down the stripes, clocked by what they apply.
In the simulator, 100 learners 1.25 s behind on links of 1.5 times the log are current in 3.0 s, and the voter sends 1.15 times what one learner gets.
That also replaced the learners' reading of their host's load.

At first both ways ran at once. Heads that crawled forward by ranges hid the loss from the sealer, and each hole cost 2 to 3 s. A voter now refuses a range that the whole forest lacks.

## The layout

| option | verdict |
|---|---|
| Rows of twenty that feed each other | Half the connections, but a row's members lose the same stripes, so none can rebuild for the others. By arithmetic, 4% of rows would need repairs with 5% dead, against 0.3% of learners. |
| Deal all edges out in turn, as the prototype did | Even, but one join moves nearly every link. |
| A home stripe for each relay, leaves shuffled from the inside out, and the remainder dealt in turn | Built. At most 20 children and 4 hops at 1,000, and a change moves under 250 of 20,000 links. |

A learner that can only dial out could relay by calling its children. That is not built, and its share falls on the others.

## A light log

Twenty links a learner are 8,000 for 400 learners, which ran the lab's proxy out of its 20,000 descriptors before the load began. Using only six stripes would have
loaded their relays with ten times the log. A light block now travels whole on eight stripes, and a learner takes every fourth: five links, and two copies.

A head then sends eight times the log. Coded as 4 of 20, over the same five links, it sends five times, but a learner needs four parents of five and not one of two. With 400 learners
short of processors on a quiet VM, one run each, that took the staleness p50 from 98 to 426 ms, and the catching up from 20 to 29 s. So blocks are coded only from 640 KiB/s on,
where whole copies would ask more of a head than the heaviest light log does. A backlog is coded too, which favours narrow links over that crowded machine.

## On separate VMs

37 learners of 2 cores, 10 ms apart, and voters of 8. Each row is one run; the reports are in [pool/](pool). Every check held.

| report | commands/s | links | staleness p99, ms, calm seconds | current after a hold of 1.25 s | receipts' p99 after it | a learner sends |
|---|---|---|---|---|---|---|
| stripes-37-learners-saturated | 40,000 | | 1,400 to 4,000 | not during the load | 39; 633 with a swap | |
| stripes-37-learners-half-rate | 20,000 | | 57 to 84 | 4.3 s; 6.3 with a swap | 34; 76 with a swap | 1.24 times the log |
| stripes-37-learners-capped | 20,000 | 1.5 times the log | 98 to 157 | 8.6 s | 36 | 1.25 times |

- **Two cores are too few at the full rate.** The VMs were 1.7 cores busy, with 0.3 more withheld by their hosts. Tally took 0.85, of which the mesh was 0.3, and the tunnel 0.3.
  The prototype's figures did not include applying, hashing the state and storing.
- Up to a second of each recovery is TCP's back-off after the outage, before any byte moves.
- With two learners paused on the capped links, the others' p99 was 115 to 153 ms, and 226 to 271 while a voter was paused too. The targets are 120 and 150.
- These runs were before the backlog's floor was raised by half, and with bursts spread after the hold, which added 50 ms.

## On one machine

A quiet 32-core VM, one run each, unless stated. Every check held.

| scenario | receipts' p99 | staleness p99 | notes |
|---|---|---|---|
| `bad-relays.json` | 45 | 70 | 59 links to the three liars were dropped; the worst second was 120, as a voter paused |
| `narrow-links.json`, cut to 22 s | 52 | 164 | 68 to 93 in most calm seconds; current 3.7 s after the release. The target is 120 |
| `lossy-wan.json`, cut to 9 s | 31 | 40 | |
| `lossy-learners.json`, 8 learners, 9 s | 31 | 6,630 | The lab's own network was 128 ms late at p99, so this says little |
| `shallow-buffers.json`, 22 learners, 9 s | 28 | never current | With a queue of 50 ms it was 5,650 |
| `herd-one-machine.json` | seconds | | Before the two changes below |
| the same, 36 s, a hold of 14,000 entries, on a shared machine | 112 | 128 | 39 to 54 in most calm seconds, 231 at the release. The target is 50 |

The herd's backlog began at seven times the log's rate, in two copies, and the machine had no processor left. Complaints then made 289 of the 400 learners leaves in one run,
which loaded the rest further. A backlog now starts at 100 MB/s over the whole forest, a light one travels once, and complaints relieve one learner in eight at most (later one in four).
What remains is probably that all 400 now wake for a block within two hops, where the tree spread them over seven.

In the simulator, 10,000 learners at 5 MB/s, with 100 falling silent and 50 joining each second for 8 s, had a staleness p99 of 52 ms. The busiest learner sent 1.88 times
the log, and the sealer 1.45. That run was stopped after 14 minutes. Two later ones ran to their ends, in 21 minutes each, with 15 s of churn, and all learners caught up in both.
The first failed, as its sealer sent 2.19 times the log against a limit of 2. After [a fix](pacing-the-feed.md#what-the-simulator-found-once-its-sealer-was-the-real-one) it sent 1.50, with a staleness p99 of 77 ms and 1.82 at the busiest learner.
