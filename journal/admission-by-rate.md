# A window that is guarded by the log's rate

## Problem
The [first window](admission.md) followed delay alone: the measured rate times the base latency plus 12 ms.

- With a fifth of each processor withheld, 5 to 30 ms at a time, it fell to under 300 KB, and 2 to 4% of commands were refused. A window that never shrank refused none.
- Between voters 300 ms apart, one second of slow syncs left 27 to 40% unsaved. 12 ms allows 3.5% of growth in a round of 340, and the probe that halved it for two rounds took two thirds of each second.

Both are one fault. A smaller window lowers the rate, the lower rate calls for a smaller window, and nothing checks that the cut was harmless.

## Options
All were run in `admission/window/model_test.go`: three lanes behind one bottleneck, with their clients' credit, over ways of 1 to 300 ms and up to a million commands a second.
The hardest case was a bottleneck that works in batches, as a disk or a starved host does, with syncs of 30 ms. There every cut costs some rate.

| design | result |
|---|---|
| Never under 4 MiB | No refusals, but a light caller waits behind 4 MiB of a flood. It fails the tests of overload. |
| As in BBR: the window only grows, except in probes that halve it until the log slows, and then measure the base | 90 to 100% of a plain bottleneck. On the batching one, 51 to 64%, and it stayed there after the overload. |
| That, with an allowance of 6 or 12 times the spread of latencies | 73 to 76%, or 73 to 91% with shares of up to five to one. It still refused a load of 80% that an open window carried. |
| That, and a full lane claims 30% of the log | The far lanes' p99 rose from 500 to 740 ms, and lanes still starved. |
| Probes, and a closed window that saves less is opened for 8 s ([the patch](admission-by-rate.probing.patch)) | A tenth of the refusals, but a pause still passed for the end of a queue. Bases of 25 and 145 ms stood side by side, and one lane got 2% of the log. |
| **No probes. The base is learned only while open. A closed window must keep 95% of the rate that the log had when open, or it widens** | Chosen. Over 90% on every way, over 80% on the batching bottleneck, and nothing refused at a load of 80%. It needs no agreement between clocks. |

## Wrong guesses
- **That the base can be measured under load.** Three lanes measure it at different moments, on a host that pauses, and whichever errs upward starves the others. The log's rate is the same for all three, and the indexes of their own commands show it.
- **That a rise which does not pay at once shows a slower bottleneck.** The gain comes a round late, so the reference fell again and again: 63% in place of 79. It is now lowered only once the open size has been tried, or the latency is back at that of the first measurement.
- **That a round may end at its first late answer.** The rest of that block then counted for the next, longer round, so rates seemed low and demand high.
- **That a lane at its limit always meets a queue.** Links hold it back first, so it never counted as overloaded. The model now has such links.
- **That lateness which merely stands deserves a cut.** It is what a starved host looks like. The price: senders that keep under 4 MiB in a lane are held back only once they [swamp it](#a-lane-that-is-swamped).

## Measured
| | before | after |
|---|---|---|
| `busy-host` on 6 cores of a very busy host, three runs in turn: refused | 44,449, 70,825, 52,756 | none; p99 132, 234 and 470 ms |
| `far-150`, `far-300` on 4 shared cores, one run: unsaved | 24%, 27 to 40% (other runs) | none |

`capped-links` and `capped-disks`, at a third of their size on a very busy host, saved 67,444 and 94,628 commands, against 65,183 and 63,510 for an earlier build (one run each, before the fix for links).

Other changes lie between the two builds of the first row. In `far-300` the rate was back 2 s after the fault, but ten seconds later it fell for 3 s, in the stage `agreement`. The cause was not found.

## The backlog of a true overload
This design at first drained slowly: three seconds after the overload of `capped-disks`, commands were still refused. The model showed it with syncs of 2 ms, and had three causes.

- **The verdict came late.** It was skipped in the spell that closed the window, and in each that widened it. Meanwhile clients kept 12 MiB of credit. Now every spell at the limit is judged.
- **Credit was two windows,** though a slow lane makes the trip to clients no longer. The second is now at most 60 ms of the lane's rate. That alone cleared the backlog on syncs of 30 ms within five seconds.
- **Two equally slow blocks of a disk passed for a longer way.** The base went from 26 to 455 ms, and the window stayed open. Now the round's quickest command must be as slow too.

| the model at 2.3 times the capacity, worst of 8 seeds | before | after |
|---|---|---|
| time to drain after 3 s, and after 6 s | 2.7 s, 3.1 s | 0.7 s, 0.9 s |
| on pausing hosts | 8.3 s, 13.3 s | 3.3 s, 1.1 s |
| a lane's largest backlog there | 67 MiB | 19 MiB |

Never taking a full round for a longer way brought back refusals on a second of slow syncs. Cutting credit to 4 MiB as soon as the window closes passed in the model,
but a real voter does not see its clients' queues: it then held just under 4 MiB, and its verdict came over a second late.

On real processes, on a busy host and not in turn: `capped-links` saved 24,700 and 18,700 in its first two seconds before, and 27,200 and 24,300 with all but the judging of spells that widen (one run each).
That build still had waits of over 7 s for admission in `capped-disks`. With the whole change, p99 there was normal in the second that starts 1 s after the overload in one run,
and a second later in the other, as in the one run before the change. `busy-host` and the far voters were checked again only in the model.

## A lane that is swamped
Two tests of the first window failed on this one. With a backlog that took 80 s to drain on a slow way, the lane held 3 to 7 s of commands, where the first window held under 2.
And a sender that kept 3 MiB in a slow lane was never held back. Light callers wait behind all of that. A trace of the model showed three causes:

- A backlog that drains never closed the window, however long it took.
- A stall of 2 s passed for a longer way, and the base stayed at 2.4 s.
- On an uneven way a spell's rate is off by a quarter. One lucky spell set the rate to keep, at 1.3 times the capacity, and the extra delay then grew to 3.2 s in pursuit of it.

A lane whose quickest command is 300 ms over the base is now *swamped*. That is never taken for a longer way. The window closes on trial, at the rate of a whole window's worth of answers.
Beyond 600 ms of delay it widens only to keep 75% of that rate, and a drain is left alone for 10 s at most.

| the model, 8 seeds: the last commands' time in the lane | bound | before (seed 0) | closing when swamped, at 1 s | with the other two rules | at 300 ms |
|---|---|---|---|---|---|
| a way of 40 to 50 ms | 150 ms | 124 ms | 197 ms (seed 0) | 81 to 92 ms | 81 to 92 ms |
| 100 to 600 ms | 1.8 s | over 2.5 s | over 2.5 s (seed 0) | 1.1 to 2.1 s | 0.8 to 1.5 s |
| 300 to 340 ms | 1.02 s | over 2.5 s | under 0.75 s (seed 0) | 0.5 to 0.9 s | 0.5 to 0.8 s |

All of the capacity is still used, and at least 88% of it on a way of 1.5 s. Raising the rate to keep only after a lasting surplus gained nothing, and slowed the drain after an overload of the disks.
A test that demanded that the 3 MiB sender is never refused contradicts the first window's test on the very same load, so it went. Its sender offers more as the lane gets quicker, so a shorter queue must refuse some.

## Not solved
- `capped-disks` still does not always recover within a second. In the traced slow run, one lane's extra delay rose to 307 ms and its window to 11 MB, and its credit with that. A disk's blocks make single rounds' rates swing from 3 to 120 MB/s.
- `capped-links` still loses a fifth of its first two seconds. In the trace each lane's answers ran at the links' full 14 MB/s while the log grew by only 20, so the links carried duplicates. Probably clients move, and their old copies still go through.
- An overload needs 4 MiB in hand, whatever the rate. At a fifth of these rates that is two seconds of a lane.
- On that busy host, `capped-links` still had waits of over 2.5 s for admission after the fix for links (56,275 saved). Its links did not carry even the load before the overload, with either window.
- In an overload on pausing hosts, the lanes' latency wanders between 200 and 800 ms.
- 24 MiB carries a third of a million 1 KB commands a second only up to 56 ms. The model leaves out the ways and rates beyond that. More would pass the core's bound on unsynced bytes.
- A voter's backlog went back from 28 MiB to the 16 that the fifth release had and tests, so the window that ships is 12 MiB. That carries 390,000 commands a second over three lanes up to 75 ms, by arithmetic: the peak rate was not measured again.
  With 12 MiB the model fails only at a million a second, where it uses 92% of the capacity in an overload and refuses commands below it. Work toward that rate must raise `MaxBacklog` first.
- Other lanes' commands are taken to cost as much as this one's. A lane of large commands beside lanes of small ones thinks itself starved, and stays nearly open.
