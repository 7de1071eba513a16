# The striped feed and the UDP links on separate VMs

`kestrel.json` with `--direct`, on machines as they came: voters and the spare of 8 cores, three clients' machines of 4. The hosts' network made the delays, with packets of up to 60,000 bytes.
Reads were 100 a second for each learner. Each row is one run, and every check held in each. The reports are in [pool/](pool). Times are in ms unless stated.

| report | commit | learners, cores | p50 / p99 | p99 after each release | staleness p50 / p99 | last learner current, s | bare round trip p99: a-b, a-c, b-c | the lab's send lag p99 |
|---|---|---|---|---|---|---|---|---|
| striped-4-learners-first (45 s, a kill for the restore) | e8a2c45 | 4, 2 | 31 / 797 | 1,290 | 21 / 3,410 | 6.0 | 26, 44, 40 | 1.6 |
| striped-37-learners-2-cores | 300ebc1 | 37, 2 | 43 / 302 | 181, 129 | 163 / 4,370 | 112, 72 | 26, 59, 49 | 3.2 |
| striped-326-learners | 9298303 | 326, 3 | 34 / 160 | 292, 393 | 36 / 121 | 8.7, 12.5 | 18, 29, 34 | 46 |

We asked for 404 learners, and 326 started. 1,000 machines were not tried, since this size is not clean.

## What they show
- **Staleness is better than the tree's, and receipts are worse.** The last release had a staleness p99 of 206 to 249 at 400 learners, and a receipts' p99 of 37 to 45. Its voters' machines had been
  picked for their links, and on machines as they came it had 68 with 43 learners. We tried to run it on these machines, but that run began while the one before still lingered, and is void.
  So how much of the 160 is the product's is not known.
- **Part of it is the clients' machines.** At 326 learners they paused for 13 to 28 ms at p99, and sent 46 ms late. Each also reads from every learner. They need more than 4 cores.
- **Part of it is ours.** With no learners, on the same voters, 20 s of this load had a p99 of 33, 40 and 56 in a, b and c, beside a bare p99 of 19, 33 and 45.
  A voter used 2.3 to 2.6 cores, where the last release used 1.1 to 1.4 on other VMs. The profile has no single peak: syncs 11%, applying 14%, the links' sending 12%, receipts 11%, clients' sockets 18%.
- **A voter's cost does not grow with the herd.** Voter a used 242 CPU seconds with 37 learners and 233 with 326, and sent 5.5 and 5.8 GB. Voter c sent 6.0 and 7.0.
  That compares badly: the 37 were saturated, so they got a backlog's thinner code, and a median learner sent 8% less. All voters together sent 10% less.
- **Two cores are too few for a learner** at this rate, with the tunnel and the lab beside it. It fell seconds behind, and a herd did not recover until the load ended. With three, the median one used 0.82 core and 950 MB.
- **The busiest learner sent 5.6 GB,** 1.35 times the log, with two herds' catch-up and IP headers.
- **Staleness p99 was 105 to 120 in nearly every calm second,** against a p50 of 36. We took that for a few learners that always wait for a repair, and were wrong.
  Each learner's own spread was the same, about 23 ms from p5 to p90, but dozens were shifted as a whole, by -50 to +75 ms, in step with their clock offsets. Some showed entries before their receipts.
  Their wall clocks must have been stepped after the lab had measured those offsets. The others' p90 was about 48. The lab now aligns by monotonic clocks, so the true p99 of this run is not known.
- **The last learner's 8.7 and 12.5 s were a few slow machines,** the same ones both times. The median learner was current after 3.5 and 2.7 s, of which 0.9 were [TCP's back-off](pacing-the-feed.md#the-end-of-an-outage).
- **The swap** caused the first row's spike: see [a swap without a gap](a-swap-without-a-gap.md).
- Clocks were up to 116 ms apart, which the lab now corrects for.
