# inventory-12: fifty power cuts never finished, and their backlog hardly drained

- **Found by** two runs of `scenarios/blackouts.json` [on a very busy host](../running-a-notary.md#fifty-power-cuts).
- **Showed** as a backlog that drained at a few hundred commands a second. Eight cuts with the whole lab on one core showed it again: 2,000 a second at first, and then 300 for minutes.
- **Cause.** A trace showed each voter's admission window at its floor of 32 KiB, with 10 MiB waiting. A round took 200 to 600 ms, so the probe that halves the window for two rounds in each second never ended.
  The allowance of 12 ms was also lost in the noise. Each cut lowered the rate, which called for the next. A fixed window of 1 MiB drained the same backlog in under half the time.
- **Fix.** The allowance is at least a third of the latency without a queue. Probes are twelve rounds apart, up to 8 s, at moments that all three voters share. Under 36 ms nothing changes.
  With probes at each lane's own moments, the model's lanes took each other's queues for the way, and latency rose to 5 s.
- **Test.** `TestABacklogOnASlowWayDrainsAtItsCapacity`. Without the fix its two slow ways used 25% and 11% of the capacity. On one core, the backlog of an outage of 14 s had drained 19 s after the voters' start. With only a larger allowance it took 56 s. Each was one run.
- **The scenario itself** needs about three cores. On five shared ones it ended in its own time even before this fix: 610,104 commands saved of as many, and a longest gap of 5.2 s.
  On one core, eight cuts still had not drained after four minutes, and the log's growth fell to 300 a second once the backlog's ids had expired. That was not traced.
- **Cost.** In an overload on a slow way, commands wait a third of its latency longer.

## The log that stood for 17 to 45 s (open)

That [lead](tremors-1.md) was not reproduced. Voters 300 ms apart, with 40 ms of jitter, 1% loss and 800 commands/s of 4 KB, had these longest gaps in one run each.

| host | before [drafts](sim-1.md) | with drafts | and this fix |
|---|---|---|---|
| five shared cores | | 0.3 s | |
| the same beside 15 busy threads | 0.8 s | 3.1 s | |
| one core for everything | | it did not end in nine minutes | 5.0 s |

In the simulator, with stalled connections, pauses and slow disks on that path, the longest of six runs was 2.6 s.
One lead is left. While no quorum answers, each hedge opens further slots, up to 1,152, and repeats them all. That may fill the 4,096 messages that can wait for a sync, and a voter then abstains.

A later try in the simulator had that path and 750 commands/s, and every 3 s paused voters and stalled connections for up to 0.4 or 2.5 s. With syncs of up to 20 or 300 ms, the longest gap of four runs of 36 s was 3.2 s. With syncs of up to 1.5 s, one run had 4.7 s.
The simulator charges nothing for computing, so it cannot show a stall that feeds on a lack of processor time.

It has no expected failure. No known input brings it about, so a test could only load the host and assert a speed. That would fail on any busy machine, with this bug or without it. Nothing shows that it is gone, so its row stays.
