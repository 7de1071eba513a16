# One relay tree or striped trees

## The problem
A thousand learners take 40 GB/s, so they must feed each other. In one tree half of them send the log twice and the rest send
nothing. With stripes each sends about what it receives, but waits for its slowest stripe.

## What was built
Commit 86809fe runs the real feed and relay graph once for each stripe, with entries in memory and no ledger. Blocks are dealt to
four stripes in turn. A learner relays one stripe to at most six children, and is a leaf in the others. The same command with one
stripe and two children is the single tree.

It gives each stripe certificates of its own. That is the best case for stripes, and one that the product cannot offer.

## Figures
45 learners on 2-core VMs, 10 ms between any two machines, 40 MB/s, one run of each. Staleness is given for the median learner and
the worst. After 18 s every seventh learner stopped relaying. The machines' clocks were not aligned for these runs, and on a later set they
differed by up to 75 ms, so only large differences mean anything.

| | one tree | four stripes |
|---|---|---|
| staleness p50, ms | 43 / 59 | 33 / 44 |
| staleness p99, ms | 124 / 200 | 52 / 539 |
| the busiest relay sends | 80 MB/s | 60 MB/s |
| and uses | 0.58 core | 0.43 core |
| worst staleness after the relays stop, ms | 151 / 1,154 | 618 / 987 |
| links capped at 550 Mbit/s: staleness p99, ms | 8,126 / 11,660 | 99 / 131 |
| and after the relays stop | 8,521 / 8,997 | 1,743 / 4,689 |

## The decision
Stripes were better on load and far better on narrow links. The single tree was better at confining a fault: a bad relay touched only
its own subtree, while with stripes it reached the median learner.

We ship the single tree, because a stripe cannot be verified in the product. A certificate covers the whole prefix, so a relay would have
to pass on its stripe unchecked, which R11 forbids, or wait for the other stripes, which reach it through nodes that are waiting for it. A
way round, reasoned about only: send the tree's frontier with each block. That needs all three voters to cut blocks at the same indexes, and
a relay to know the membership of a block before it has the entries that lead there.

The price is the capped rows. When no uplink carries the log twice, the tree must become three chains. In the simulation 8 such learners
got there within seconds, 45 at 1.7 times the log's rate took about a minute, and 45 at 1.25 times never did. If many learners sit on such
links, stripes are worth that work.

## The size of a block
Each hop waits for a whole block. Blocks used to be 256 KiB, and a relay merged those that had queued into up to 1 MiB, so one stall
cost every hop below it more. We timed each block through 12 learners on 2-core VMs, 10 ms apart, in two alternating runs of each build.

| blocks, and the most merged | one relay's hop in ms, p50 / p90 / p99 |
|---|---|
| 256 KiB, 1 MiB | 10.5 / 16.5 / 51 and 12.8 / 20.1 / 46 |
| 256 KiB, not merged | 10.4 / 13.9 / 41 and 10.7 / 18.1 / 37 |
| 128 KiB, not merged (shipped) | 9.3 / 15.0 / 58 and 9.2 / 13.7 / 27 |

The median learner used 15.3 CPU seconds with each, within 0.4. Verifying, applying and storing were about 1 ms of a hop, and the network
was the rest, its tail too. So depth matters most, and a 2-core learner now feeds three: with them its machine is 0.9 to 1.3 cores busy.

## Larger machines first: built, and taken out
Commit 65da021 lets a learner with more slots take the place of one with fewer. In the simulation, 100 learners with six slots that
joined 300 with two were above them within 20 s, at a depth of six. It needs a new field in three messages. A restarted voter catches up
over the same protocol, so a new version of it would end rolling upgrades, and we would rather keep those.

Ranking by the slots left after shedding, to sink narrow uplinks, made things worse. A node whose uplink had never been tried outranked
one that had learnt its limit. 400 learners at 2.5 times the log's rate settled in 45 to 64 s without it, and in three of four seeds not
within two minutes with it. Choosing parents by distance was only reasoned about: it needs a steadier measure than one handshake in a herd.
