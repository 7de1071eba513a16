# The baseline

Commit ee0a86c is the first that does the main job from start to finish, and the first whose subject says `Baseline:`.
The lab cannot finish a run on it, because closing an idle client hangs. The figures that later versions are measured
against are therefore those of **010f692**, a few minutes younger, on which every check of both runs held.

Measured on a 32-core VM (AMD EPYC) that ran nothing else, with
`go build -o bin/ ./cmd/tally ./cmd/tally-lab && bin/tally-lab run scenarios/NAME.json`. Times are in milliseconds.

## steady.json: three runs, median (least to most)

| figure | value |
|---|---|
| saved | all 1,200,608 commands in each run |
| p50 | 23.5 (22.5 to 24.9) |
| p99 | 83.7 (71.0 to 88.3) |
| p99 in a / b / c | 78.7 / 81.7 / 91.1 |
| p99.9 | 115 (105 to 125) |
| longest gap | 52.9 (39.1 to 74.9) |
| staleness p99 | 55.9 (49.3 to 62.7) |
| read p99 | 18.4 (14.2 to 19.9) |
| CPU of the three voters | 314 s (309 to 316), or 26 s for 100,000 commands |
| CPU of the median learner | 18.0 s |

The lab itself was nearly out of threads: it used 7.1 cores of the 9 it allowed itself, sent 12 ms late at p99, and
delivered 5 ms late at p99. Some of the later gain in the tail is the lab's and not Tally's.

## failover.json: one run

It saved 2,366,905 of 2,398,054 commands; the others were never receipted, so the run has no p99. The p50 was 46.0 and
the longest gap 944.

| fault | p50 in the next 5 s | p99 | longest gap | recovered after |
|---|---|---|---|---|
| leader killed | 35.4 | 87.0 | 121 | 4,495 |
| leader paused | 43.4 | 93.7 | 67 | 2,135 |
| leader slowed by 500 ms | 737 | none | 838 | 2,203 |
