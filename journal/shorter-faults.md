# What still lengthened a fault

We traced cut-down copies of `failover.json`, `kestrel.json`, `region-returns.json` and `crowd-grey.json`: each hedge, term and client's move, beside each
region's latency in slices of 10 ms. The VM had other work, so these are single runs, good for finding causes and not for figures.

| finding | change |
|---|---|
| A takeover is the silence and four trips of 14 ms, so with 18 ms of silence the gap could not be under 75. | A leader that has had no hiccup is replaced after 13.5 ms. One that has keeps the old margin. |
| At a swap, 1,000 clients shook hands with the newcomer within 15 ms. The lab then sent 40 ms late, and 5,900 commands took over 50 ms. | With two voters working, a client dials at a random moment within a second. The next run had 500 such commands. |
| A voter that had restarted stayed "untried" for good. When another failed, its clients benched it for three trials, and 14% of them took over 50 ms by the longer way. | It is judged against the voter that was home, not the one that is about to be. |
| Clients that left a voter in a pause of 60 ms needed most of a second to return. | One prompt pong brings them back. |
| One slow pong doubled a client's patience for four seconds, and one doubt silenced it for 200 ms. | It goes by the second slowest pong, and spaces only the pings of one stall. |
| A region that came back took the old messages in its sockets for news, hedged, and took its clients' backlog for 160 ms. | After a second of isolation a voter waits for an echo, as it does after a pause. |
| On a link cut one way, the deaf voter's hedge cost 256 commands over 50 ms. | The leader hands over after a quarter of its usual wait: 19 commands. |
| A leader's sync of 36 ms brought a hedge that cost 1,600 commands, though the others could certify without it. | It hands over by itself, unless its syncs take 100 ms longer than a quorum's. |
| A link that carried only a trickle beside the feed took its own rate for the path's, and cut its window from 3 MB to 26 KB. The next fault then stopped the cluster for a second. | A sender with under 24 packets in flight takes no loss for its own doing. |

The shorter silence has not shown in the longest gap of `failover.json`, which was 75.0 and 75.8 afterwards. Under load each trip of a takeover took 15 to 17 ms,
and a leader's small hiccups raise its margin again.

## What was not the cause
In `stalled-path.json` no slow command fell in a stall. Parity over eight flows already hides it, and the slowest commands came when the lab itself sent late.

On separate VMs, a restored voter went over to learners within 120 ms of starting to fetch, so its peers hardly served it. The worst seconds of three runs came with stalls of the bare probe
between the two remaining voters, or in the last second of the catch-up. While a voter is out the median there is about 40 ms, which leaves no room for either.

## What failed
- The hastened handover at first applied to any peer with a long round trip. Under `slow-leader.json` the lead then wandered over all three seats,
  and p99 went from 272 to 495. It is now only for a peer that keeps up, and p99 was 275.
- Stopping the feed as soon as a voter certified by itself again made it ask its peers for thousands of batches at a time, and was taken out.

## The floor of `crowd-grey.json`
One in a hundred of its commands is 2,800. By the round trips alone, a leader's pause of 60 ms puts about 640 over 50 ms if everybody waits, and 800 to 1,000
if the others take over. It has three such pauses, and its other faults add about 300. Waiting would pass, but would add 45 ms to every real failure, and one
pause is no ground to expect another. A takeover in two trips would pass too, and is a change to the protocol's safety argument. Neither was built.
