# What signing less cost

[A voter now signs only what it holds, and one undecided value in a slot](signing-only-what-is-held.md). This page has the price of both rules, from 02f908de and 31606f1b, which differ by nothing else.
They took turns, three runs each, on a 32-core VM with nothing else on it, with data in memory. Every check held in all twelve runs. Times are in ms, in the order of the runs.

```sh
go build -tags lab -o bin/ ./cmd/tally ./cmd/tally-lab && bin/tally-lab run scenarios/failover.json --dir /dev/shm
```

## The third trip of a takeover

No voter has a gap in `failover.json`, so this is the cost of the joint proposal's later signature.

| | before | after |
|---|---|---|
| p50 | 32.9, 30.6, 31.1 | 30.8, 31.3, 30.5 |
| p99 | 51.5, 44.0, 44.2 | 45.6, 45.4, 44.3 |
| p99.9 | 73.0, 69.1, 68.1 | 75.3, 80.0, 76.8 |
| p99 around the kill | 52.8, 44.5, 47.1 | 45.6, 46.1, 47.0 |
| p99 around the pause | 48.9, 43.9, 43.6 | **59.3, 58.5, 56.3** |
| p99 while the leader is slowed | 63.5, 62.9, 59.3 | 60.0, 69.7, 60.6 |
| longest gap | 39.6, 39.7, 39.3 | 38.4, 40.7, 39.6 |

The whole run's p99 rose by about 1 ms, which is inside the earlier range. Around a paused leader it rose by 14 ms, and now misses 50. The host held up the first run of 02f908de eight times as much as the others.

## The bridge

In `starved-then-needed.json` voter c loses 85% of its time, and a is killed twelve seconds later. Of 1,039,609 commands:

| | with the bridge | without |
|---|---|---|
| refused | 147,275, 264,417, 209,417 | 275,433, 219,697, 107,316 |
| saved a second | 34,278, 29,662, 31,763 | 29,273, 31,487, 34,335 |
| longest gap | 253, 414, 239 | 235, 339, 574 |

**No cost shows here, and that says little.** We had expected the 9.6 s that [the bridge's own page](voting-over-a-gap.md) has. But the log never stood for over 0.6 s in either build, so c cannot have been far behind on this host.
The cost is the time that the copy takes. The only figures for that are the prototype's single runs, on the page of the decision.
