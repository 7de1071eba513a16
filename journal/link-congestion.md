# Telling congestion from loss

## The problem
A link must carry its load through 10% random loss, fill a capped link, and leave a TCP flow its share. The prototype cut its rate only when loss passed 4%.
It collapsed at 6%, and left a CUBIC flow 4% of a full link. Another version watched delay, and starved itself on noisy VMs.

## What was tried
In the simulator, with a sender that always has more. Cells are for a cap of 7 MB/s over 28 ms, unless they say otherwise: the share of the cap filled with data (96% at best), or the share left to CUBIC.

| rule | queue of 20 ms | with 10% loss | CUBIC's share | CUBIC's share behind a policer or a 2 ms queue | what failed |
|---|---|---|---|---|---|
| 1. Slow down for losses above the background that come with a queue, or for over 20% loss | 96 | 94 | 39 | 2 | With no queue to see, it ran at 20% loss |
| 2. Also for losses above the background while the window is full | 96 | 68 | 39 | 11 | 100 MB/s at 10% loss collapsed |
| 3. That, with the doubt given to an unknown background, and the cut revised for a round | 96 | 95 | 61 | 2 | It learned its own losses as background, and still slowed 34 times in 3 s at 10% |
| 4. That, counting packets in order, and cutting to 70% when no queue shows | 96 | 95 | 61 | 6 | |
| 5. That, and after two such cuts regrowing as slowly as CUBIC | 96 | 95 | 61 | 9 to 15 | 40 MB/s with clumps fell to 47% |
| **6. That, only on a path that otherwise loses nothing** | **96** | **95** | **61** | **10 to 15** | A 2 ms queue is only 75% filled |

On real packets, at 200 Mbit/s over 22 ms for 10 s, rule 6 filled 96% with a 20 ms queue, 92% with 5 ms, 95% at 1% loss and 94% at 10%.
Beside the kernel's TCP it took 76% and left 20%; with the 5 ms queue it took 29% and left 67%. Each is one run.

## What we learned
- **Count arrivals and losses at the same point.** An arrival shows at once, and a loss only after the time allowed for reordering. Counted as they showed, a timer's batch was all losses, and
  10% looked like congestion. That was the collapse under rules 2 and 3; we first blamed the thresholds.
- **Count runs, not packets.** One clump of 30 is as likely as one loss, and says as little.
- **Resend the oldest first.** After the first burst overflowed a narrow link, a resent symbol that was lost again went to the back of thousands. Nothing could be read for seconds: 0 to 10% of the first second's capacity
  was used at 1.25 MB/s with a 20 ms queue, against about 90% now.
- **Use the kernel's time of arrival.** A receiver that waits for a processor would otherwise look like a queue.
- Parity needs a controller of its own. On a link 10% wider than the data, parity alone fills the queue, and cutting the window would then delay data. So a standing queue halves parity first.
  A longer route looks the same, which cost a median of 21 ms at 1% loss until parity got a floor of twelve times the loss.
- **A wait for the pace counts as a full window.** After one slowdown, bursts that fitted in the window kept the limit from being forgotten, and never made it grow. They went without parity for good.
  It showed as a test with real packets that timed out in about one run of a hundred on a busy machine.

Starting at 1 Gbit/s is a choice for the commands' sake. Slow start from ten packets would cost the first commands after a quiet spell five round trips.
