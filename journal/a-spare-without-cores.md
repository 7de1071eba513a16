# A spare without the cores to vote

## The problem
[On 400 machines](four-hundred-learners.md) `tally replace` seated a spare whose host withheld 64% of its time. It had kept up as a follower, which costs a third of what voting does.
When another voter was restored, the log stood for 13 s. The only check was [the time that applying takes](voting-before-applying.md#a-spare-that-only-just-keeps-up).

## What a spare can get
Each voter and spare now reports the cores that its process uses, and those that it could use. Both are averaged over 5 s.
The table sets estimates against whole-run means from `pool/kestrel-*`, for machines of eight cores. A voter's process used about 2.3.

| estimate | that spare: 22% busy, 64% withheld | a sound follower: 16%, 8% | verdict |
|---|---|---|---|
| A threshold on the withheld share, or on the wait to be run | 64% | 8% | It says nothing of need, and would refuse under a light load. |
| Busy and idle time | 2.7 cores | 7.4 | A host withholds time only from a processor that wants it, so idle time is not all there to be had. |
| Its own time and idle time | 2.5 | 6.8 | The same. On a crowded machine it also takes the holder for better, only because that uses more. |
| **Its cores, times the share of the wanted time that the machine gets** | 2.0 | 5.4 | Chosen. A catch-up does not distort it, and processes on one machine get the same figure. |

Its cores are the least of the machine's, its affinity, a container's quota and `GOMAXPROCS`.

## The rule
The need is 1.25 times what the median voter uses now, which was 2.9 cores there. A spare is refused if it can get less, while the seat's holder votes and can get half as much again.
A follower that is 16% busy on eight cores is thus refused from about 28% withheld. Voters whose hosts withheld 30 to 55% saved only 34,000 commands a second.
Nothing is refused while the median voter uses under half a core, or if the spare reports nothing, as in its first seconds.

The check runs during the catch-up, which such a spare may never finish, and before it gets a notary. The refusal is final, so that an operator can turn to another host at once.
The lab does that with `spares`: it tries the one with the most cores first, since a refused try could outlast a hold.

With real processes at 25,000 commands/s, a spare that was limited to one thread was refused in 0.13 s, against a need of 1.4 cores. Given a second spare, the lab seated that one within the hold.

## Not shown
- No spare with real steal time has met the rule. The records give that spare's share only over the whole run, and not as a follower.
- A machine that often sleeps also loses time at each wake-up, so a follower's figure is probably too low. The factors are judged, and not fitted.
- All cores count alike, and other processes on the spare's machine not at all. Both show only in the time that applying takes.
- A host can turn bad after the swap.

## Should a voter with a gap lead?
That spare also took the lead twice while it [voted over a gap](voting-over-a-gap.md). We tried a rule that such a voter hands the lead over, and is chosen only if no other can be ([patch](a-spare-without-cores.leader.patch), with its measurement).
In the simulator c had a gap and paused for 5 to 305 ms at a time, and b for 15% of the time. c was 12 ms from both others, which were 28 ms apart, so it was the best leader.
Each row is four runs of 15 s, and gives the other voters' receipts in ms.

| c is paused | voters | c leads | p50; p99; longest gap | with the rule |
|---|---|---|---|---|
| never | b, c | always | 14; 14; 10 | 14; 14; 10 |
| 64% | b, c | always | 67; 314; 408 | 64; 290; 360 |
| 85% | b, c | always | 111; 470; 586 | 99; 350; 519 |
| never | all | always | 15; 15; 9 | **30; 30;** 6 |
| 64% | all | 2% | 30; 83; 166 | 30; 77; 73 |

**The rule was not kept.** With two voters each slot waits for c whoever leads, and with three a starved c loses the lead anyway. It gains up to a quarter of the p99, and doubles the latency beside a c that is sound.
A leader whose gap fills its queue abstains, which cost one pause of 190 ms. None of this is a standstill. The simulator charges nothing for work, so it cannot show what leading costs a starved host.
