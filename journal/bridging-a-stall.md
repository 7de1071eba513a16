# Bridging a link's short stalls

## Problem
With 43 learners on VMs, staleness p99 was 194 to 218 ms, though a hop took 8 or 9 at the median. Plotting each learner's lag beside its
place in the tree showed why: a link falls 150 to 200 ms behind every 10 to 20 s, and takes its whole subtree with it. `ss` showed the pool's
tunnels in BBR's probe of the round trip. That is not ours to change, and a real link that loses a packet does much the same.
The graph's own repair starts at 350 ms, and moving sooner would keep it in motion.

## Options
1. Striped trees. One stalled stripe holds up the whole log, so more links per learner means more stalls. [Not chosen before](relay-trees.md) either.
2. Two parents at once. Not built: it doubles every link's load.
3. **An idle connection to the node above the parent,** used only during a stall and for half a second at most. It had been dismissed as "saving a handshake".

What counts as a stall was built both ways: **silence** (446aa73) and **lateness in log time** (9c3ce39).

## Numbers
Staleness p99 in ms, of 40 s of `kestrel.json` with one hold and 43 learners of 2 cores. Each row is one set of machines, and its runs alternated or followed each other closely.

| voters' machines | no working standby | silence | log time |
|---|---|---|---|
| first set, with stalls between the voters | 324, 214, 167, 259, 174 | 142 | 270, 169 |
| second set, with one voter on a bad link | 207, 228 | 239, 185, 184, 188 | 345, 447 |
| the same learners, with that voter and another replaced | | 172, 181 | **135, 136** |

We chose silence after the second row, and log time after the third. In the runs that log time lost, the voters' lead was moving and one of them
lagged, so the runs differ in more than the standby. It is still possible that bridging makes a congested network worse. The samples are small.

## Wrong guesses and bugs
- **The first version did nothing.** Its connection kept the greeting's deadline of 3 s, and nobody read it until a stall. Its test retried until it met a fresh one.
  Only a log line for each attempt, on the pool, showed that.
- **We thought that a stalled link is silent.** Blocks kept coming 7 to 30 ms apart, at about a third of the log's rate.
- A bridge asks in laps, each a round trip, so it holds a stall to about 120 ms, not to the 30 at which it starts.

## A link that is only just wide enough
Some links carry 43 to 48 MB/s. After a hold, such a learner gains so slowly that it took 8 and 19 s to be current, and the graph leaves a node that gains alone.
One whose gap has not halved in a second now fetches from several learners.

With 400 learners that hardly ever happened, and the last was current after 23 and 12 s. We blamed [the wait for an overloaded machine](a-herd-on-one-machine.md),
which turned fetching off for a second after any wait. Weighing the waits by their length, and trying again sooner, gave 6.2 and 7.5 s, but still only four fetches in the run.
On two cores a large block itself wakes enough threads to look like an overload, so eight more are now allowed. The next run, with 993 learners,
had 275 fetches, and 8.3 and 8.9 s. So the target of 5 s is still missed, by 53 learners after the first release and by 6 after the second.
Each step was one run, and the waits were inferred, not logged.
