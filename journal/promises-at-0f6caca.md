# A verdict for each promise, at 0f6caca

A model tester of the core wrote this. Its harnesses are not in the project.

Of 116 rows, 86 held, 25 are broken, and 5 were not tried. Every run was at commit 0f6caca, on four cores of a busy machine.

"Held" means that my runs tested the row and found nothing, and that the README's known issues have nothing against it by my reading. A name in **bold** showed on real processes in my runs.
"Known" names are from the README. I did not run their tests, and the match with a row is my reading.

The recorded runs use the earlier testers' recorder, with `-strict`. Its judge compares each answer with the final log and a reference ledger. It caught all 27 spoilt copies of R's record.

| run | what it was | result |
|---|---|---|
| R | 49 random faults with `tally` commands, retention, an outage, narrow links, failing disks and a move; 60,176 receipts | passed |
| P | Two runs on ext4 and xfs loop volumes, with power cuts that tear 512-byte sectors, frozen volumes and swaps; 105 faults, 63,027 receipts | the second passed. In the first the judge rejected the proofs of one history page. It had kept one certificate for a page that can have two, and was mended for the later runs |
| E | 59 faults with `tally` commands, damage, full disks, removed files, false archive objects and rotations; 42,602 receipts | passed |
| S | A second fault while a voter catches up; 25 faults | passed |
| U | A successor | no entry or result differed. The judge rejected two of the old cluster's certificates, and their receipts, just past the 20,520 certified entries. I take that for its ignorance of the `carried` era |
| G | An upgrade from 9bca2f6, with a power cut after five nodes | passed |
| C | Four runs of my Versioned and Timed machine and its checker, with uneven commands of up to 1 MiB: restarts of two or three, a voter away, hung or closed to callers, wipes, swaps and upgrades in mid-fault, and full cores | dials-4; otherwise passed |
| V | That machine with old builds, bounds, a backup, a restore and audits | passed |
| W | Windows of 12 million ids, and a full one of 25 million: loans, restarts, a reboot of all, and a swap | passed; dials-5 |
| K | C's checker on a **patched** build, with about 35 steps of one voter's clock | passed; a lead, not evidence |
| X | ledgerbook's short scripts for single promises. My time cap ended `small.py` in its watch of idle disks | as in the rows |
| F | The scripts of ballots-1 to 6 and gauges-1 and 2, with four variants | all right |

| id | verdict | evidence |
|---|---|---|
| B1 | held | P: no receipted entry was lost in power cuts with torn sectors; the judge checked two seats on every certificate |
| B2 | held | R, P, C. With a memory snapshot too, see **dials-1** |
| B3 | held | P, C, W |
| B4 | broken | Known: consensus-2, K7. **dials-1** and **dials-2** fork the log among voters. No fork in any recorded run |
| B5 | broken | Known: consensus-2, K7. Held in R, P, E, S |
| B6 | held | R, P, E, S: no gap in any tail, and no entry past a verified index |
| B7 | broken | Known: specs-2, not run. Held in R, P, E, S |
| B8 | held | R, P, E, S: every handover was checked against the log |
| B9 | broken | Known: K12, not run. Held in R, P, E, S |
| B10 | held | R, P, S, with five learners across up to 14 epochs; not tried with 400 |
| B11 | held | R, S: a new generation followed each loss |
| B12 | broken | Known: consensus-2. Held in R and S for restored disks, also in an ambush |
| B13 | broken | Known: K37. Not measured: four shared cores cannot carry that load |
| B14 | broken | **dials-4**. Otherwise held in C, beside a voter that was down, paused, slow or hung |
| B15 | held | The judge verifies every certificate from the genesis, with none of Tally's code |
| D1 | held | R, S, C, W: one wipe at a time |
| D2 | broken | **dials-1**, **dials-2**; known: consensus-2, K7. Held in F, R and S |
| D3 | held | R, S, C, W, F (gauges-1, gauges-2) |
| D4 | broken | **dials-4**. Otherwise held in C and W, after the 2 s wait |
| D5 | broken | Known: ledgerbook-5, ledgerbook-6, not run. Held in P, S, G and F (ballots-4) |
| D6 | held | U, X: learners answered while the log stood. Not checked during a power cut |
| D7 | held | F (ballots-1, ballots-5), by `--without`; C, when the third returns |
| D8 | held | S, C |
| D9 | held | X: a learner, and the operator's folder, as the witness |
| D10 | broken | Known: K2, vaults-9, not run. Held in U |
| D11 | broken | Known: K2, not run. Held in U, with `-strict` |
| D12 | held | U: every receipted entry kept its index |
| D13 | held | X: both `successor join` and a start were refused |
| D14 | held | R, S, V, X, for restores. A refusal was not provoked |
| D15 | held | R, P, C, W: swaps under other faults finished, some at a later run. But see **dials-3** |
| D16 | broken | **dials-2**. Held in R and P, and while one of the old peers was up |
| D17 | held | R, P, C |
| D18 | held | R, one move |
| D19 | held | G, from 9bca2f6; C and V for a machine's versions, where nodes also went back |
| D20 | broken | Known: ledgerbook-6, not run. Held in G, for a cut after five nodes |
| D21 | not tried | Only folders of the third release were opened (G) |
| D22 | held | No panic, exit or such alarm in any run; W: SIGTERM at a start took 0.4 s |
| D23 | held | R, P, E, S |
| D24 | held | S, once. Known: K6, for one voter |
| D25 | held | All recorded runs; C; W, with a full window |
| D26 | held | R, E, C; W: resends got their first index from voters that had borrowed 25 million ids |
| D27 | held | R, P, E, S |
| D28 | held | R, E; K, as a lead, with one wrong clock |
| D29 | held | R, P, E, S |
| D30 | held | R, E; W: `resource_exhausted`; X: a wrong checksum gave `data_loss` |
| D31 | held | R, P, E, S, C: no such command was in the log |
| D32 | held | R, P, E, S |
| D33 | held | R, P, E, S |
| D34 | held | R, P, E, S |
| D35 | held | R, P, E, S, C |
| D36 | held | R, P, E, S |
| D37 | held | R, P: attachments of up to 1 MiB, also from a thin learner and pruned nodes |
| D38 | held | R, P, E, S |
| D39 | held | R, P, E, S |
| D40 | held | R, P, E, S |
| D41 | held | R, P, E, S, with right clocks |
| D42 | broken | Known: K12, not run. Every answer matched the reference ledger, and in C the checker's count |
| D43 | held | R, P, E, S, C |
| D44 | held | R, P, E, S |
| D45 | held | R, P, E, S |
| D46 | held | R, P, E, S |
| D47 | broken | Known: mirrors-5, unreached-1, not run. In my runs reads recovered; failed reads during faults were not judged |
| D48 | held | R (`tally verify`), X |
| D49 | held | R, P, E, S |
| D50 | held | R, P, E, S |
| D51 | held | R, P, for `Transfer` only |
| D52 | broken | Known: K14, not run. Held in R and E |
| D53 | held | R, E; W: exit 5 in a full window, and the same `--id` later paid once |
| D54 | held | R, E: true statements verified. Edited ones were not tried |
| D55 | held | R, E, V, for true copies. Damaged ones were not audited |
| D56 | held | X: backups outlived a power cut, and checked as sound. Changed ones were not tried |
| D57 | held | P, with torn sectors on ext4 and xfs |
| D58 | broken | Known: mending-2, crypts-7, not run. Held in E |
| D59 | held | R, P, E, C: failing, frozen, hung and full disks |
| D60 | held | E |
| D61 | broken | Known: third-3, vaults-7, shelves-8, not run. Held in R, P and E |
| D62 | held | E |
| D63 | broken | Known: giveup-2, not run. Held in R, P, C, V and W; no pruned successor was tried. See **dials-5** |
| D64 | held | X |
| D65 | not tried | No relay lied |
| D66 | broken | Known: third-3, not run. Held in R, P and C |
| D67 | held | R, P, E, S, C |
| D68 | held | R, E, S behind a proxy; P and C over UDP, with no lost packets |
| D69 | held | C, on loopback; W |
| D70 | held | C on full cores, and W: no answer was harmed, and no node ended. Some commands waited out 12 s. No abusive caller was tried |
| D71 | not tried | No one node of mine was shown two histories |
| D72 | held | R, E, for the recorder's forbidden calls |
| D73 | broken | Known: K23, which **showed** (X), and ledger-2. Held in R and E for reads |
| D74 | broken | Known: access-3, K22, not run. Held in R |
| D75 | held | E, two rotations |
| D76 | not tried | No enrolment. Known: operator-17 |
| D77 | held | R |
| D78 | held | C, V, W: `status --wait` failed while something was wrong, and alarms cleared. But in **dials-4** the alarm says that nothing need be done |
| D79 | not tried | Wrong clocks only on a patched build (K), where nothing showed. No bit was flipped |
| D80 | broken | Known: K12, not run. V: builds that were too old stopped with an alarm. No faulty machine was run |
| D81 | held | R, P, with `-strict`; C: at most 632 ms early |
| D82 | held | R, P: every expiry matched the reference; V: timers fired on an idle cluster and after an outage |
| D83 | held | R, P, E, S |
| D84 | held | R, P, E, S |
| D85 | held | R, P, E, S |
| D86 | broken | Known: K15, not run. Forgetting followed the published rule in R and E |
| D87 | held | X, for `tail`. I saw no count of cases for `follow` |
| D88 | held | R, E, for the default; X, for `--stale` |
| D89 | held | R, E |
| D90 | held | R, E, X, for `verify` |
| D91 | held | R, E |
| D92 | held | X: within 1.1 s |
| D93 | held | X: 23 times in 4 s |
| D94 | held | R: order and outcomes of streams |
| D95 | held | R, P, V |
| D96 | held | R, P, E, S |
| D97 | held | C: learners raised `feed_no_source` in dials-4's standstill. Readiness while behind was not checked |
| D98 | held | X: idle disks did not grow; W: 2 GB for 25 million ids. Judged by eye |
| D99 | held | U, for credentials only |
| D100 | held | X: a tail ended after 60 s, and went on 4 s after its learner was paused |
| D101 | held | X: three leaders ended within 0.3 s, and none of 7,998 commands failed |
