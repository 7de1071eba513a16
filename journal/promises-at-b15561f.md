# A verdict for each promise, at b15561ff

A model tester of the core wrote this. Its harnesses are not in the project.

Of 116 rows, 97 held, 16 are broken, and 3 were not tried. Every run was at commit b15561ff, on six cores of a busy machine.

The verdicts are from my own runs only. "Held" means that they tested the row and found nothing. Where I did not try a known issue's case, the row may still be broken by it, so the counts cannot be compared with 0f6caca's.
A name in **bold** showed on real processes in my runs. Snapshots of memory were played as the project's tests play them, by putting back the folder and the mark.

The recorded runs (R to L) use the earlier testers' recorder, with `-strict`. Its judge compares each answer with the final log and a reference ledger. It caught all 27 spoilt copies of E's record.
The others use my own client, which compares its receipts and refusals with each node's log, and my own packet delayer. Most have their data on tmpfs.

| run | what it was | result |
|---|---|---|
| R | 70 random faults with `tally` commands, retention, outages and moves; 46,601 receipts | passed, but for the recorder's own use of `--again`, which no longer starts a round |
| E | 42 faults with commands, damage, false archive objects, a rotation and large attachments; 38,719 receipts | passed. An earlier run failed on one page with two certificates, for which the judge was mended |
| F | 25 faults with voters 120 ms apart; 23,409 receipts | passed |
| S | A second fault while a voter catches up; 27 faults | passed |
| N | 25 faults with full disks, enrolment and moves | passed |
| U | A successor, with voters 100 ms apart | no entry or result differed. 28 reads had a code that the judge does not know; those that I read were statements refused for want of `ReadIn` |
| G | An upgrade from 536a348, with a power cut after five nodes | no entry or result differed; see D46 |
| L | 23 faults beside two relays **built to lie** | passed |
| W | Nodes 14 to 250 ms apart, with jitter and loss: restarts, wipes, swaps and closed ports | herds-1, herds-6 |
| V | 36 swaps in a row, and 10 at 100 ms, then wipes; after the 36, a power cut | herds-2, herds-5 |
| H | 64 learners 15 ms apart, and 96 at 110 ms with loss: pauses, reboots, a third cut off from the voters, three swaps | one history; herds-7 |
| O | Commands of up to 1 MiB in overload, on narrow far links and on loopback with retention and 1 GiB of memory, with faults | passed |
| I | A wiped voter borrows 9 million ids | passed; it peaked at 1.7 GB, and its peers at 1.5 |
| X | Short scripts for single promises and known bugs | as in the rows |

| id | verdict | evidence |
|---|---|---|
| B1 | held | All recorded runs: two seats on every certificate, and no receipted entry lost. No unsynced write was dropped |
| B2 | held | All recorded runs; W |
| B3 | held | All recorded runs end with a restart of all; W, V |
| B4 | broken | Known: **K7** and **consensus-2** forked the log (X). **herds-3** and **herds-4** fork it among voters. No fork in any recorded run or in H |
| B5 | held | All recorded runs. In X a learner that saw K7's fork kept its own log. A wiped learner after a fork was not tried |
| B6 | held | All recorded runs; H |
| B7 | held | All recorded runs, with restarts, wipes and rollbacks. Known specs-2 was not tried |
| B8 | held | All recorded runs: every handover was checked against the log |
| B9 | held | All recorded runs; L, beside two lying relays; H, while cut off. Known K12 was not tried |
| B10 | held | V: a learner was away for 36 swaps, and a wiped one crossed 40 epochs; H: 96 learners across three. Not tried with 400 |
| B11 | held | E, S, F, N, L: a new generation followed each loss |
| B12 | broken | Known: **consensus-2** (X), where a reverted voter signed a second tail; no learner ran to take it. Held in S and E for restored disks |
| B13 | not tried | Six shared cores cannot carry that load |
| B14 | broken | **herds-6**: the log stops under loss and jitter. Otherwise held in W, also in dials-4's case (24 turns) |
| B15 | held | The judge verifies every certificate from the genesis, with none of Tally's code |
| D1 | held | E, S, W, V: one wipe at a time. But **herds-1** and **herds-2** put off the readmission |
| D2 | broken | **herds-3**, **herds-4**; known: **K7**, **consensus-2**. Held in X for dials-1 and tellers-1 |
| D3 | broken | **herds-1**: never, under load. **herds-2**: at under 1,000 entries a second |
| D4 | held | All recorded runs; W, at up to 250 ms, and beside a third that takes no calls. Known: the rest of dials-4, not tried |
| D5 | held | S, G, V (after 36 swaps), X. Known ledgerbook-5 and -6 were not tried |
| D6 | held | X: a learner answered while all voters were off; U |
| D7 | held | F, R, by `--without` |
| D8 | held | S: six second faults while the first voter was unproven |
| D9 | held | X: a running learner vetoed it, also one that had the entries only through a cut-off learner |
| D10 | held | U, at 100 ms; X. Known K2 was not tried |
| D11 | held | U: 1,825 receipts that the survivor signed |
| D12 | held | U: 3,558 earlier receipts held, and resends booked once |
| D13 | held | X: `successor join` exits 4 for a learner that had served more |
| D14 | held | X: refused with the other two not voting; S and L restored |
| D15 | held | V: 36 swaps in a row, and 10 at 100 ms; H. In W two swaps at 200 and 250 ms with jitter had not finished after 60 s |
| D16 | broken | **herds-3**, **herds-4**: retired voters gave receipts. Current nodes did refuse them |
| D17 | broken | **herds-5**: only after 6 s, at each start of a client. Learners followed in V and H |
| D18 | held | R, N: 12 moves |
| D19 | held | G, from 536a348. No node went back |
| D20 | held | G, a cut after five nodes. Known ledgerbook-6 was not tried |
| D21 | held | G, for folders. Old backups and archives were not opened |
| D22 | held | No panic, exit or such alarm in any recorded run; no false `clock_apart` in W or O |
| D23 | held | All recorded runs |
| D24 | held | X, S. Known K6, for one voter, was not tried |
| D25 | held | All recorded runs; O; I, with 9 million ids |
| D26 | held | All recorded runs; I: a wiped voter's quorum gave the first index |
| D27 | held | All recorded runs |
| D28 | held | All recorded runs, with right clocks |
| D29 | held | All recorded runs |
| D30 | held | All recorded runs; X: a wrong checksum gave `data_loss` |
| D31 | held | All recorded runs; O: none of thousands of refused commands was in the log |
| D32 | held | All recorded runs |
| D33 | held | All recorded runs |
| D34 | held | All recorded runs; every receipt in W, V, H and O was at its index on every node that I read |
| D35 | held | All recorded runs; V |
| D36 | held | All recorded runs; V: one client across 36 swaps and a power cut |
| D37 | held | O, E: up to 1 MiB, also from a thin learner and the archive; X: one byte more is refused |
| D38 | held | All recorded runs |
| D39 | held | All recorded runs; F at 120 ms |
| D40 | held | All recorded runs |
| D41 | held | All recorded runs, with right clocks |
| D42 | held | All recorded runs. Known K12 was not tried |
| D43 | held | All recorded runs |
| D44 | held | All recorded runs |
| D45 | held | E and the other recorded runs with the Go client |
| D46 | broken | G: 29 statements from before `tally upgrade finish` ended with no error and did not verify offline; those that I read gave `ErrUnproved`, as `go doc` admits. Held in the other runs |
| D47 | broken | Known: **mirrors-5**. X: with the voters off, `tally tail` gave none of a learner's last two entries in 15 s |
| D48 | held | V: a receipt of epoch 1 verified in epoch 41; E, N |
| D49 | held | All recorded runs, once the judge knew rules 3's `too_old` |
| D50 | held | All recorded runs |
| D51 | held | All recorded runs for `Transfer`; X for `Open`. `Execute` was not tried |
| D52 | broken | Known: **K14** (X) paid an earlier transfer again, and **cutoff-1** paid a cut file. Held in E and N for killed runs |
| D53 | held | E, N |
| D54 | held | E, N; X: an edited statement exits 6 |
| D55 | held | E, N, for true copies; X: a flipped bit exits 6. Known K18 was not tried |
| D56 | held | X: a flipped bit exits 6; S and L restored from running nodes' backups |
| D57 | held | All recorded runs, for kills and lost marks. No write was torn |
| D58 | held | E: flipped and cut files of learners. Known mending-2 and crypts-7 were not tried |
| D59 | held | E, N, R: slow, failing and full disks |
| D60 | held | E, once |
| D61 | held | E, O. The known cases of a lost archive were not tried |
| D62 | held | E, twice |
| D63 | held | E, O, I: wiped voters and newcomers. No pruned successor was tried |
| D64 | held | X: refused, and no file changed |
| D65 | held | L: two relays with the lab's lies |
| D66 | held | H: 64 and 96 learners, rebooted and cut off; W; V |
| D67 | held | All recorded runs; O |
| D68 | broken | **herds-6**. Held in W for loss of 1 to 2% with no jitter, and in F behind proxies |
| D69 | broken | **herds-1**, **herds-2** |
| D70 | broken | **herds-6**: almost nothing is saved, and thousands end as unknown. Held in O: no node ended, and small commands went on. No abusive caller was tried |
| D71 | held | X: after K7's fork a learner raised `conflict`, kept evidence and stood still |
| D72 | held | All recorded runs, for the recorder's forbidden calls |
| D73 | broken | Known: **K23** (X): a client learns whether an account exists. Held for reads in all recorded runs |
| D74 | held | E, N. But in **herds-3** reverted voters never learn of their own. Known access-3 and K22 were not tried |
| D75 | held | E, by files; N, by enrolment |
| D76 | held | X: a second join was refused; N |
| D77 | broken | **herds-3**: retired and revoked voters keep their keys beside running learners. Held in E, N and U |
| D78 | held | W, O, X: `status --wait` failed while a voter was behind or none voted. But the advice is wrong in **herds-1** and **herds-2** |
| D79 | not tried | No clock was set wrong, and no bit was flipped |
| D80 | not tried | No faulty state machine was run |
| D81 | held | All recorded runs, with `-strict`; F at 120 ms |
| D82 | held | All recorded runs: every expiry matched the reference |
| D83 | held | All recorded runs |
| D84 | held | All recorded runs |
| D85 | held | All recorded runs |
| D86 | broken | Known: **K15** (X): with the bound lowered to 64, 135 new payments were `too_old`. Forgetting followed the published rule in R |
| D87 | held | X: `tail` and `follow` had no gap or repeat across a paused learner |
| D88 | held | E, N, X |
| D89 | held | E, N |
| D90 | held | E, N; X: another entry's receipt was not replaced |
| D91 | held | E, N; X: a bad line gave exit 1 |
| D92 | held | X: within 0.3 s, once; all recorded runs |
| D93 | held | X: 22 times in 4 s |
| D94 | held | All recorded runs: outcomes of streams |
| D95 | held | E, O |
| D96 | held | All recorded runs |
| D97 | held | X: ready, with `feed_no_source`, while the log stood; W: ready while behind |
| D98 | held | X: 4.9 MB of log with `retain` of 4 MiB, after 49 MB. Idle blocks were not watched |
| D99 | held | X: an enrolled user went on, and a revoked one was refused. Known wardens-1 was not tried |
| D100 | held | X: a tail ended after 61 s, and left a paused learner |
| D101 | held | X: three leaders ended within 0.1 s, and no command failed |
