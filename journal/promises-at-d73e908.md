# A verdict for each promise, at d73e908

A model tester of the core wrote this, after the first fixes. Its harnesses are not in the project. Many of the bugs named here were [mended](bugs) afterwards.

Of 116 rows, 83 held, 31 are broken, and 2 were not tried. Every run was at commit d73e908, on four shared cores.

"Held" means that my runs tested the row and found nothing, and that the README's known issues have nothing against it by my reading. A name in **bold** showed on real processes in my runs.
"Known" names are from the README, and the match with a row is my reading.

The recorded runs use the earlier testers' recorder and its judge, with my additions (`harness/`). The judge compares each answer with the final log and a reference ledger. It caught all 27 spoilt copies of R's record.

| run | what it was | result |
|---|---|---|
| R | 157 random faults with `tally` commands, retention, outages, slow and failing disks, moves and `resume --without`; 78,698 receipts | passed |
| P | Three runs on ext4 and xfs loop volumes: power cuts that drop unsynced writes but for random pages, frozen volumes, long pauses, wipes, rollbacks, swaps and retention; 231 faults, 135,710 receipts | passed |
| L | 24 learners. 15 rounds in which a voter and up to half of the learners have lasting faults, and every other node must save, pass barriers and prove results; 72,611 receipts | passed |
| M | Two runs over UDP with P's faults. 30 learners: 49 faults, 41,966 receipts. 36 learners, with lost packets too: 104 faults, so dense that the log stood for most of the run, and 5,090 receipts | passed |
| T | A voter returns after the others have pruned past it, as a second one goes; 8 turns, 103,069 receipts | passed, with stalls of up to 15 s |
| S, U | A second fault while a voter catches up; a successor | passed |
| E | Two runs with `tally` commands: damage, full disks, removed files, false archive objects and rotations; enrolment and outages | passed but for the judge's outdated rule under D91 |
| G | Upgrades from 9bca2f6, with a power cut after two voters; during `finish`; and the same with random faults afterwards | ledgerbook-6; passed; ledgerbook-5. The first and last ran out of time, and were not judged |
| W | P's faults on a **patched** build whose id window holds 4,000. A true full window needs more than the 5 GB that I could use | passed; a lead, not evidence |
| H | `tally bench` at 8,000 a second, with hung syncs, reads and volumes, a pause and a wipe. My script failed at its seventh step | no command failed; ledgerbook-2 |
| I | Five million ids in the window, a voter that returns, two wipes and a restart of all | passed |
| X | Short scripts for single promises (`harness/small.py`, `misc.py`, `misc2.py`, `misc3.py`) | as in the rows |
| K | `tally-check --seed 66`, the project's own, on the `lab` build: 72 faults, an old cluster and a successor | passed |
| F | 25 scripts of earlier finds | 22 right; third-3 and fourth-2 show; payments-5 could not be set up |
| O | The project's own tests of open bugs. Most are Go tests and not separate processes | 28 run; 27 show their bug, and K25 did not |

| id | verdict | evidence |
|---|---|---|
| B1 | held | P, T, K: two seats signed every certificate, and no receipted entry was lost in power cuts of one, two and all voters that dropped unsynced writes |
| B2 | held | R, P, T |
| B3 | held | R, P; every recorded run ends with a kill and restart of all |
| B4 | broken | Known: consensus-2, K7 (O). No fork in any of my runs |
| B5 | broken | Known: consensus-2, K7 (O). Held in all recorded runs |
| B6 | held | R, P, L, M, K: no gap in any tail, and no entry past a verified index |
| B7 | broken | Known: specs-2, which needs a hypervisor and was not run. Held in R, P, L and M, through wipes, rollbacks and power cuts |
| B8 | held | R, P, K: every handover was checked against the log |
| B9 | broken | Known: K12, leads-1 (O). Held in R, P, L, M and K |
| B10 | broken | Known: leads-1 (O). Held in P, M and K, with up to 36 learners; not tried with 400 |
| B11 | held | R, P, S, K: a new generation followed each loss |
| B12 | broken | Known: consensus-2 (O). Held in R, P and K for restored disks, also in ambushes |
| B13 | broken | Known: K37, not run. Not measured: four shared cores cannot carry that load |
| B14 | broken | **ledgerbook-3**: 12 s with no receipt beside one paused voter. Otherwise held in L (30 of 30), T and H |
| B15 | held | The judge verifies every certificate from the genesis, with none of Tally's code |
| D1 | held | R, P, S, H, I: wipes of one voter at a time, under load and with retention |
| D2 | broken | Known: consensus-2, K7 (O). Held in R, P and K, and in F (witness-1, witness-3) |
| D3 | held | R, P, S, H, I |
| D4 | held | R, P, I, F (quorum-1, witness-4) |
| D5 | broken | **ledgerbook-5**, **ledgerbook-6**. Otherwise held in P and M |
| D6 | held | U: learners answered while the log stood; X. Not checked during a power cut |
| D7 | held | R, and `without-hung.py`, beside a voter whose disk hangs |
| D8 | held | S (a kill, a pause, a reboot, swaps and empty mount points), T. Nothing was lost and the log went on, though late: see ledgerbook-3 |
| D9 | held | X (the operator's folder as the witness), K, F (witness-1) |
| D10 | broken | Known: K2, heirs-3, second-3 (O). Held in U and K, and in F for the first forms of the last two |
| D11 | broken | Known: K2 (O). Held in U, with `-strict`, and in K |
| D12 | held | U, K: resends under the same ids |
| D13 | held | X: both `successor join` and a start were refused |
| D14 | held | R, P, X, F (third-1): refusals changed nothing, and restores outlived a power cut |
| D15 | held | R, P, M, K: swaps under other faults, run again after time-outs |
| D16 | broken | Known: leads-1 (O). Held in K, with retired machines running again |
| D17 | held | R, P, F (quorum-2, quorum-3) |
| D18 | held | R (8 moves), F (tools-8, witness-4) |
| D19 | held | G, from 9bca2f6. Going back was not tried |
| D20 | broken | **ledgerbook-6**. Held in G for a cut during `finish` |
| D21 | not tried | Only folders of the third release were opened (G) |
| D22 | held | No panic, exit or such alarm in any recorded run; F (clocks-3) |
| D23 | held | R, P, M: each learner was read every 20 ms (eight of them in M), across starts, rollbacks and power cuts |
| D24 | broken | Known: K6 (O), for one voter. Two at once were not tried |
| D25 | held | All recorded runs; I, with five million ids; W, as a lead only |
| D26 | held | R, P, K; I: resends got their first index from voters that had borrowed five million ids |
| D27 | held | R, P, T, K |
| D28 | held | R, P, T, K, with right clocks |
| D29 | held | R, P, T, K, F (callers-1) |
| D30 | held | R, P, K; X: a wrong checksum gave `data_loss`, and was not saved |
| D31 | held | R, P, T: no such command was in the log |
| D32 | held | R, P, T |
| D33 | held | R, P, T: called back once, over 300,000 times |
| D34 | held | R, P, T |
| D35 | held | R, P, T, U |
| D36 | held | R, P, T |
| D37 | held | R, P, M: attachments of up to 1 MiB, also from thin learners and pruned nodes |
| D38 | held | R, P, K |
| D39 | held | R, P, L, M, K |
| D40 | held | R, P, L, M, K |
| D41 | held | R, P, L, M, K, with right clocks |
| D42 | broken | Known: K12 (O). Every answer of my runs matched the reference ledger |
| D43 | held | R, P, L, K |
| D44 | held | R, P, T |
| D45 | held | R, P, T |
| D46 | held | R, P, T |
| D47 | held | R, P, T: reads recovered; F (readers-4). Failed reads during faults were not judged |
| D48 | held | R, across 25 epochs; X |
| D49 | held | R, P, K. I first brought the judge up to the published rule of payments-1 |
| D50 | held | R, P, K |
| D51 | held | R, P, for `Transfer` only |
| D52 | broken | Known: K14, payments-5, second-2, payments-4, second-1 (O). Held in R and E |
| D53 | held | R, E, U |
| D54 | held | R, E: true statements verified; F (callers-7) |
| D55 | held | R, E, X, for true copies, also after a power cut. Damaged ones were not audited |
| D56 | broken | Known: tools-7 (O). X: backups outlived a power cut on ext4 and xfs |
| D57 | broken | Known: K3 (O), which needs damage too. Held in P, M and X, with real power cuts |
| D58 | broken | Known: mending-1 (O). Held in E and K |
| D59 | held | R, P, L, H, E: nothing wrong was acknowledged, and each node carried on. But see **ledgerbook-2** and **ledgerbook-4** |
| D60 | held | E |
| D61 | broken | Known: third-3 and fourth-2, which both **showed** (F), and K4 (O). Held in T, E and K with the archive away |
| D62 | held | E, K |
| D63 | held | P, T, H, I, U, K |
| D64 | held | X |
| D65 | held | K only, whose lies need the `lab` build |
| D66 | broken | **ledgerbook-4**; known: third-3, which **showed** (F). Otherwise held in P, L, M and H |
| D67 | held | L and M, with 7 and 11 thin learners |
| D68 | held | M, K (UDP); R, P (behind a proxy) |
| D69 | held | H, at 8,000 commands/s on loopback; I |
| D70 | broken | Known: K25, though its test passed this time (O). K's abuse harmed no answer; W refused what did not fit |
| D71 | broken | Known: herd-4 (O). No node of mine saw two histories |
| D72 | held | R, P, for eight forbidden calls |
| D73 | broken | Known: K23, which **showed** (X), and ledger-2 (O). Held in R, P and K for reads |
| D74 | broken | Known: access-3, K22 (O). Held in R, and in `revoke-hung.py` at nodes whose syncs hang |
| D75 | broken | Known: badges-2 (O). Rotations held in E |
| D76 | broken | Known: operator-17 (O). Renewed holders worked in E; a second use of a token was not tried |
| D77 | held | R, P, M |
| D78 | broken | **ledgerbook-1** |
| D79 | not tried | No clock was set wrong, and no bit flipped in memory |
| D80 | broken | Known: K12 (O). No faulty machine was run |
| D81 | held | R, P, T, with `-strict`; K |
| D82 | held | R, P, K: every expiry matched the reference |
| D83 | held | R, P |
| D84 | held | R, P, K |
| D85 | held | R, P |
| D86 | broken | Known: K15 (O). Forgetting followed the published rule in R and K |
| D87 | held | R, for `follow`; F (quorum-3, readers-4) |
| D88 | held | R, E, for the default; X: `--stale` with two voters down |
| D89 | held | R, E |
| D90 | held | R, E, X |
| D91 | held | R, E: counts and refusals were true. A rerun after an interruption exits 4 if every line had arrived, as docs/cli.md says; the judge flagged that twice |
| D92 | held | X: within 1.1 s at any node; L: 305 of 305 within 6 s, beside faults |
| D93 | held | X: 23 times in 4 s. But see ledgerbook-4 |
| D94 | held | G, P (its last run): order and outcomes of JSON streams |
| D95 | held | P, T, L, M: every node served the log at the end, from index 0 (in L and M, most nodes only its end) |
| D96 | held | R, P |
| D97 | held | L: 5 of 5 cut-off learners had raised it after 7 s |
| D98 | held | H: 28 to 135 MiB with `retain` of 32 MiB, just after loads of 6 MB/s; X: idle disks did not grow. Judged by eye, against the plan in docs/storage.md |
| D99 | held | U, for credentials only |
| D100 | held | X: with no quorum a tail ended after 59 s. With its learner paused, it printed a new, proved payment after 4 s; the two seconds were not timed apart |
| D101 | held | X: three leaders ended within 0.2 s, and none of 8,000 commands failed |
