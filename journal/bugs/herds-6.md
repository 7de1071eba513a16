# herds-6: with 1% loss and jitter, the voters' links slowed themselves until the log stopped

- **Found by** a model tester of faults on long and lossy paths. The third release does it too.
- **How it showed.** At 100 ms each way, with 20 ms of jitter, 1% loss and 1,000 commands/s, 130 of 15,000 got a receipt in the last 15 s of 50. The paths had no cap.
- **Cause.** Any wait of 2.5 ms counted as a queue. A link learns the path's own loss, and regrows quickly, only while it sees no queue. So each loss cut the window, which then grew by a packet a round trip.
- **Fix.** A slowdown begins a trial (`engine/jitter.go`). If the wait has not halved, and losses go on for five round trips and a second, the wait is jitter.
  The link then takes back the trial's slowdowns, and counts only what exceeds twice that wait as a queue. It ends that allowance if a slowdown halves the wait, or if it loses packets again at its last limit.
  The tester's four cases now keep up, at 14 to 250 ms each way. The worst command took 0.4 to 4.7 s.
  One of them, at 2,000 commands/s, failed while it shared four cores with another, though every link allowed 78 MB/s. Alone it kept up.
- **Test.** `TestLossWithJitterIsNotTakenForCongestion` fails without the fix. `TestAQueueIsSeenAgainOnceAJitteryPathNarrows` covers the way back.
- **Limit.** A mean wait of over 20 ms and a quarter of the round trip still passes for a queue. So does any wait while over one packet in 16 is lost.

## What did worse

| rule | what failed |
|---|---|
| Allow the wait after six slowdowns, and take none back | It passed in the simulator, but not on real processes. Their traffic falls with the window, so the window was tiny by then, and slowdowns were too rare to count. |
| No bound on the share lost, and no least time | A narrow link with a 5 ms queue and 4 ms of jitter took its own losses for the path's. Its p90 rose to about 170 ms in five of six seeds, from 7 to 36. |

## Cost

The simulator's tests of delays and capped links give the same figures. Beside CUBIC, behind a queue of 5 or 20 ms, a link takes 47 to 53% where it took 25 to 47%.
A link with 30% to spare, a 5 ms queue and 4 to 8 ms of jitter did poorly before. Of 18 simulated runs, three now had a clearly worse p90 (44 ms for 8, 70 for 49, 1,314 for 1,168), and one a better (52 for 624).

The lab ran old and new in turn, at 1,500 commands/s for 10 s, with its caps scaled to match. The four cores were shared, so the figures are noisy. They are p50 and p99, in ms.

| scenario | before | after |
|---|---|---|
| `lossier-wan` | 34 and 68; 35 and 70 | 36 and 80; 29 and 63 |
| `shallow-buffers` | 36 and 75; 45 and 126; 51 and 153; 30 and 56 | 28 and 55; 55 and 230; 33 and 60; 37 and 67 |
| `narrow-links`, whose voters use TCP | 33 and 59 | 34 and 65 |

`capped-links`, at a tenth of its rates and cap, saved 37,526 commands before and 39,013 after, in one run each.
