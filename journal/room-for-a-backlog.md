# Room for a backlog

## The problem
In [the second run of forty](forty-learners.md), the median learner was current 6.7 s after its release, on calm and busy hosts alike. The target is 99% in 5 s.
That run's records show where the time went. These are means over the calmer half of the learners, which were released at 21.3 s.

| second | 19 | 21 | 22 | 23 | 24 | 25 | 26 |
|---|---|---|---|---|---|---|---|
| MB/s in | 55 | 29 | 61 | **34** | **30** | 70 | 66 |
| busy, of two cores | 1.44 | 0.78 | 1.37 | 1.06 | 1.04 | 1.50 | 1.46 |
| idle | 0.42 | 1.14 | 0.48 | **0.85** | **0.87** | 0.32 | 0.40 |

For two seconds the forest ran slower than the log, with time to spare. In those seconds the sealer's own latency tripled, as clients moved to it, and one relay fell behind and was relieved.
The records cannot tell which of these held the feed up, so both are dealt with. A voter now logs how a backlog's time was spent.

## The limit
A relay must run at 1.4 times the log to be current in 5 s. In the simulation at 75% of [the fitted costs](weak-hosts.md), that takes 1.57 cores, and 1.2 for a leaf.
So a relay may lose 21% to its host, and a leaf 40%. Of the 400 hosts that were measured, about 14% lost over 21%, and 4% over 40%.
**No policy reaches 99% on two cores of such hosts,** and 96% needs the weak ones to be leaves from the start. The 2% that lose over half cannot follow the log at all, and they alone spoil a p99 of staleness.

## Relief beforehand
A weak relay was relieved only once it lost ground. In a backlog that took about 3 s, in which its lag doubled, since the roster comes through that same backlog.
Each learner now reports the share of its machine's time that is idle. One with at most half the median's is relieved while the log is still live.

Sixty simulated learners were held for 1.28 s, and then replaced their links. A cell is the percentage current within 5 s, for four seeds.

| | 65% of the costs, pauses up to 50 ms | 75%, pauses up to 20 ms |
|---|---|---|
| relief once behind | 93, 100, 95, 98 | 85, 88, 91, 85 |
| beforehand, by the time that applying takes | 96, 100, 96, 100 | 95, 93, 93, 90 |
| **beforehand, by idle time** | 96, 100, 95, 100 | 95, 96, 96, 96 |

The time that applying takes needs no word from the kernel. But a profile from those VMs put applying at about a tenth of a learner's machine, where the simulation has a third, so no threshold for it could be trusted.
Idle time was in the records: the median learner had 21%, and the three that had been relieved had 4 or 5%.
It says nothing in a container with a quota, or where all learners share a machine. Those are relieved as before.

With 400 simulated learners at 70% of the costs, 94% were current in 5 s, and the median in 3. [On machines](four-hundred-learners.md) the median took 11.
The two slow tests on weak hosts pass with their 160 learners, and fail with `-weak.learners 400`. One has a staleness of 1.1 s before and after, since over 1% of those hosts cannot follow the log. The other, at the full costs, has a median lag of 533 ms against 400.

## The budget and noise
A backlog's budget fell to 30% of its floor whenever the sealer's latency doubled, and took 3 s to recover. At that level a hold of 1.3 s takes 7 s to make up.
On those VMs the median receipt moved between 50 and 600 ms from second to second, with no backlog at all. The floor now yields only beyond the latency that one tick in twenty exceeds without one.
On a quiet machine nothing changes. This is tested only against made-up latencies.

## Wrong guesses
We suspected the first touch of a fresh VM's memory. Nine runs in turn on the same VMs cost a learner the same, 1.31 to 1.44 cores.
