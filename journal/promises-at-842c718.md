# A verdict for each promise, at 842c7184

A model tester of the core wrote this. Its harnesses are not in the project.

Of 116 rows, 101 held, 11 are broken, and 4 were not tried. Every run was at commit 842c7184, on four cores of a busy machine, and none lasted over two minutes of faults.

The verdicts are from my own runs only. "Held" means that they tested the row and found nothing. Where I did not try a known issue's case, the row may still be broken by it.
A name in **bold** showed on real processes in my runs. Snapshots of memory were played as the project's tests play them, by putting back the folder and the marks.

The recorded runs (A to U) use the earlier testers' recorder, with `-strict` and my own faults. Its judge compares each answer with the final log and a reference ledger. It caught all 27 spoilt copies of E's record.
I taught it rules 3's `too_old`, a successor's carried era, and that each record of a page has its own certificate. Its files are paid once, and no longer with `--again`.

| run | what it was | result |
|---|---|---|
| A | 66 faults over UDP: one-way cuts that flap, duplicated and reordered packets, MTU changes and black holes, stuttering pauses, no descriptors, signals during `tally replace`; 46,163 receipts | passed |
| B | 68 faults with `tally` commands, on ext4 volumes that turn read-only, freeze, or lose their unsynced writes; file-size and descriptor limits; flapping cuts; 27,243 receipts | anvils-2. Seven proofs failed on one page, before the judge was mended; B was not run again |
| C | 83 faults: those volumes, memory limits, one-way cuts, duplicates and struck swaps, with retention; 22,452 receipts | passed |
| D | 90 faults: those volumes, limits, MTU changes, struck swaps, moves and `resume --without`, with the usual ones; 15,952 receipts | passed |
| E | 49 faults with commands, damage, false archive objects, removed files, slow syncs, a rotation and large attachments; 23,370 receipts | passed. An earlier run failed only on such pages, before the judge was mended |
| S | A second fault while a voter catches up or is readmitted; 42 faults | passed |
| N | 29 faults with commands, full disks, enrolment, moves and outages | passed |
| G | Four upgrades from 9bca2f6, with voters stopped, killed or rebooted during `upgrade finish`; one from 536a348, with a power cut then | passed, but see D46 |
| U | A successor, with voters 10 ms apart | no entry or result differed. 11 statements had a code that the judge does not know; those that I read were refused for want of `ReadIn` |
| W | 75 lasting one-way cuts of one voter (all packets, TCP, UDP, or large ones), most with restarts | each time the other two saved within 4 s, and a learner passed a barrier |
| M | Up to 1,070 memberships, by reboots | anvils-1, anvils-3 |
| X | Short scripts for single promises and known bugs | as in the rows |

| id | verdict | evidence |
|---|---|---|
| B1 | held | All recorded runs: two seats on every certificate. In B, C and D power cuts dropped unsynced writes |
| B2 | held | All recorded runs |
| B3 | held | All recorded runs end with a restart of all; B, C and D cut the power of several at once |
| B4 | broken | Known: **K7** forked the log beside a learner that had been off (X). **anvils-1** and **consensus-2** fork it among voters. No fork in any recorded run |
| B5 | held | All recorded runs. In X a learner that saw K7's fork kept its own log |
| B6 | held | All recorded runs |
| B7 | held | All recorded runs, with restarts, wipes and rollbacks. Known specs-2 was not tried |
| B8 | held | All recorded runs: every handover was checked against the log |
| B9 | held | All recorded runs. No relay lied, and known K12 was not tried |
| B10 | held | M: one learner was away for 1,068 memberships; the recorded runs' swaps. Not tried with 400, or 50,000 entries behind |
| B11 | held | S, E, D: a new generation followed each loss |
| B12 | broken | **anvils-1**; known: **consensus-2** (X). A reverted voter signed a second tail, and I ran no learner that would take it. Held in S and E for restored disks |
| B13 | not tried | Four shared cores cannot carry that load |
| B14 | held | W; A. Known tremors-1 was not tried |
| B15 | held | The judge verifies every certificate from the genesis, with none of Tally's code |
| D1 | held | S, E, D: one loss at a time |
| D2 | broken | **anvils-1**; known: **K7**, **consensus-2**. Held in X for herds-3's and musters-2's cases, also with the witness restarted and the true log down |
| D3 | held | S, E, C, D; M: over 1,000 reboots |
| D4 | held | All recorded runs; W. In M it took 12 s. Known dials-4 was not aimed at |
| D5 | broken | **anvils-3**: with 1,070 memberships, on four shared cores, `tally resume` timed out. Held in B, C, D, S and G. Known ledgerbook-5 and -6 were not tried |
| D6 | held | X: a learner answered while all voters were off; U |
| D7 | held | N, D: `--without` was among the faults |
| D8 | held | S |
| D9 | held | X: a running learner vetoed it, and so did the operator's folder |
| D10 | held | U, X. Known K2 was not tried |
| D11 | held | U: the receipts that the survivor signed, some as carried entries |
| D12 | held | U: earlier receipts held, and resends booked once |
| D13 | held | X: `successor join` exits 4 for a learner that had served more |
| D14 | held | X: refused with the other two off; X restored a voter |
| D15 | held | A, C, D: the command was killed, and voters were signalled during it. X: a candidate took three snapshots under `--timeout 4s` (heralds-2) |
| D16 | broken | **anvils-1**: retired voters gave receipts. Current nodes did refuse them |
| D17 | held | A, C, D: across swaps |
| D18 | held | N, D: moves were among the faults |
| D19 | held | G; X: a voter and a learner went back to 536a348 |
| D20 | held | G: one cut, during `finish`. Earlier points and known ledgerbook-6 were not tried |
| D21 | held | G, for folders; X: an old backup restored a voter, and an old receipt verified as saved. Old archives were not opened |
| D22 | broken | **anvils-2**: a voter exited for want of a descriptor. No panic or false alarm in any recorded run |
| D23 | held | All recorded runs |
| D24 | held | X. Known K6, for one voter, was not tried |
| D25 | held | All recorded runs |
| D26 | held | All recorded runs |
| D27 | held | All recorded runs |
| D28 | held | All recorded runs, with right clocks |
| D29 | held | All recorded runs |
| D30 | held | All recorded runs; X: a wrong checksum gave `data_loss` |
| D31 | held | All recorded runs |
| D32 | held | All recorded runs |
| D33 | held | All recorded runs |
| D34 | held | All recorded runs |
| D35 | held | All recorded runs |
| D36 | held | All recorded runs |
| D37 | held | E: attachments of up to 1 MiB, with a thin learner and the archive; X: a command of 1 MiB is saved, and one byte more refused |
| D38 | held | All recorded runs |
| D39 | held | All recorded runs |
| D40 | held | All recorded runs |
| D41 | held | All recorded runs, with right clocks |
| D42 | held | All recorded runs. Known K12 was not tried |
| D43 | held | All recorded runs |
| D44 | held | All recorded runs |
| D45 | held | All recorded runs |
| D46 | broken | G: 24 statements from before the switch from 536a348 ended with no error and did not verify offline; those that I read gave `ErrUnproved`, as the changelog admits. Held in the other runs |
| D47 | held | The recorded runs, once the faults were over; X: with the voters off, a learner's proved entry was read. Known mirrors-5 did not show in my one try |
| D48 | held | M: receipts of epochs 0 and 1,068 verified; E, N |
| D49 | held | All recorded runs |
| D50 | held | All recorded runs |
| D51 | held | All recorded runs for `Transfer`; X for `Open` and `Execute` |
| D52 | broken | Known: **K14** (X) paid an earlier transfer again, and **cutoff-1** paid a cut file. Held in B, E and N for killed runs |
| D53 | held | B, E, N |
| D54 | held | B, E, N, for true statements. No edited one was tried |
| D55 | held | E, N, for true copies; X: a flipped bit exits 6. Known K18 was not tried |
| D56 | held | X: a flipped bit exits 6; the recorded runs backed up running nodes |
| D57 | held | B, C, D: ext4 was shut down with no flush. No sector was torn |
| D58 | held | E: flipped and cut files of learners; X: keepers-12's case with 36 amounts of free room and inodes. Known mending-2 and crypts-7 were not tried |
| D59 | held | B, C, D: read-only and frozen volumes, and file-size limits; E: slow syncs; N: full disks |
| D60 | held | E: removed files were among the faults |
| D61 | held | B, C, D, E. The known cases of a lost archive were not tried |
| D62 | held | E: false objects were among the faults |
| D63 | held | C, D, S: wiped voters and newcomers. No pruned successor was tried |
| D64 | held | X: refused, and no file changed |
| D65 | not tried | No relay lied |
| D66 | held | All recorded runs, with five learners |
| D67 | held | All recorded runs |
| D68 | held | A, C, D: lost, late and duplicated packets and a shrinking path over UDP; the other runs behind proxies. Known tremors-1 was not tried |
| D69 | held | S, at under 1,000 commands a second |
| D70 | not tried | No overload, and no abusive caller |
| D71 | held | X: after K7's fork a learner raised `conflict`, kept evidence and stood still |
| D72 | held | All recorded runs, for the recorder's forbidden calls |
| D73 | broken | Known: **K23** (X): a client learns whether an account exists. Held for reads in all recorded runs |
| D74 | held | B, E, N. Known access-3 and K22 were not tried |
| D75 | held | E, by files; N, by enrolment |
| D76 | held | X: a second join was refused; N |
| D77 | broken | **anvils-1**: retired voters keep their keys beside a running learner. Held in the recorded runs |
| D78 | held | W: `status --wait` passed after each cut; X, M: it failed with no voter, and with a learner off |
| D79 | held | X: four times a bit was flipped in every copy of a command in a voter's memory, and it was never saved so. No clock was set wrong |
| D80 | not tried | No faulty state machine was run |
| D81 | held | All recorded runs, with `-strict` |
| D82 | held | All recorded runs: every expiry matched the reference |
| D83 | held | All recorded runs |
| D84 | held | All recorded runs |
| D85 | held | All recorded runs |
| D86 | broken | Known: **K15** (X): with the bound lowered to 64, 135 new payments were `too_old`. Forgetting followed the published rule in B |
| D87 | held | X: `tail` had no gap or repeat across three paused nodes; E and N for `follow` |
| D88 | held | B, E, N, X |
| D89 | held | B, E, N |
| D90 | held | B, E, N; X: another entry's receipt was not replaced |
| D91 | held | B, E, N; X: a bad line gave exit 1 |
| D92 | held | X: within 0.9 s, once; all recorded runs |
| D93 | held | X: 22 times in 4 s |
| D94 | held | All recorded runs: outcomes of streams |
| D95 | held | B, C, D, E |
| D96 | held | All recorded runs |
| D97 | held | X: ready, with `feed_no_source`, while the log stood. Readiness while behind was not watched |
| D98 | held | X: 6.4 MB of log with `retain` of 1 MiB and snapshots of 4.4 MB, after 93 MB. That is over twice `retain`, and near the two packs that storage.md allows. Idle blocks were not watched |
| D99 | held | X: a user went on, and a revoked one was refused by its own `ca.pem`. Known wardens-1 was not tried |
| D100 | held | X: a tail ended after 61 s, and went on across paused nodes |
| D101 | held | X: three leaders ended within 0.4 s, and no command failed |
