# An outside check of the core, at 02f908de

A model that wrote none of Tally read the code of voters, notaries, learners, membership changes, restores and references, and then tested the unchanged program as separate processes on three cores. Its verdicts are model-labelled.
No record shows a lost receipt, a fork, a double payment, a false balance or an index that goes back. It found three new ways in which the log stops.

## Finds

| Find | What happens | Promises | Shown | Control |
|---|---|---|---|---|
| t-core-1 | A voter that votes over a gap stops after 65,536 slots. That took three minutes of a light load, with about 140 MB waiting where 1 GiB is promised. | D240, D246 | 2 of 2 | passed 1 of 1 |
| t-core-3 | `tally resume --notary`, interrupted just as its wait ends, says that nothing was changed. The old notaries' return then does not end the outage. After a plain resume, one notary's reboot keeps its voter out. | D114, D108, D78 | 2 of 2 with a slow rename that widens the moment, and 1 of 2 without | passed 2 of 2 |
| t-core-2 | A restarted voter that fills its gap slowly throws its sound state away, and the log stands for 2 to 4 s. | D240 | 2 of 2 | passed 2 of 2 |

## What was tried

**The recorder** of the earlier check ran 13 times, unchanged and with new seeds. Its scenarios were rounds, behind, random, successor with a gap, takeovers, second, leases, old-disks, herd and regions.
The runs had 340 faults, 462,111 entries, 202,950 receipts and 258,993 answered reads. Volumes lost their unsynced writes 95 times. The load had commands of up to 1 MiB, files, approvals, cycles, branches and a flood of referenced payments.

Eleven runs passed and two failed. Both failures came while the tester ran other clusters on the same cores, and neither had a wrong answer.

- In one the log stood for 270 s after a power cut and a wiped voter, and went on when the other load ended. The same seed passed under a lighter load.
- In the other, one learner of a herd of 30 refused a tail as too far behind. The same seed passed alone.
- A third run passed, but stood for 38 s on shared cores. Alone, its longest stop with at most one voter harmed was 3.5 s.

These look like the known `standstill-1` and `herd-9`, but their causes were not traced. The known `sheriffs-2` was met once.

**A new script of operators' commands** ran up to three at once, on different seats. It often killed them, added one fault, and ran them again. Its four full runs had 79 rounds, with 61 swaps, 66 replaced notaries, 15 moves, 20 restores and 26 renewals of the nodes' credentials.
Newcomers took dead voters' addresses or started from old backups, former notaries were used again, and retired voters were left running. The faults were 13 power cuts, 12 rollbacks, 10 wipes, 2 reset notaries, and restarts, reboots and pauses. These power cuts took only the marks.
Its own checker judged 10,125 referenced payments, 2,497 resends and 6,871 reads at learners, and every node's final balance. All held, and no round needed `tally resume`. A fifth run ended early on two moves at once, which is under the leads.

One further run had a voter with a gap beside two sound voters. Its learners and clients were served within 0.1 s.

## Verdicts

"Held" means only that no check found a counterexample. The cases are the recorder's.

| Promises | Cases | Verdict |
|---|---|---|
| Saved entries survive (B1 to B3, D34, D57) | 202,950 | held |
| One history (B4, B5, B12, D2) | 5,968,315 | held |
| A contiguous, verified prefix that never shrinks (B6, B7, B9, D23, D159, D163) | over 11 million | held |
| Certificates and memberships (B8, B10, B15, D16) | 83,601, and 60 learners of a herd | held |
| New generations after a loss (B11, D3, D110, D111) | 19 | held |
| Once in the log, and true errors and order (D25 to D33, D94, D155 to D157, D173) | over 500,000 | held |
| Fresh reads (D39 to D41, D323) | over 35,000 | held |
| Proofs and attestations (D43, D48, D160) | over 350,000 | held |
| The ledger's results, times, references, approvals and cycles (D42, D49, D50, D81, D82, D149, D253, D264, D265, D277 to D294) | all 462,098 judged entries | held |
| Histories, statements, streams, look-ups and branches (D29, D44 to D46, D83, D84, D320 to D326) | over 600,000 | held |
| Files and exit codes (D52, D53, D126 to D131) | over 50,000 | held |
| Roles, revocations and a rotation (D72 to D75) | over 120,000 | held |
| Notaries and old disks (D104, D105) | 130 | held |
| A successor (D10 to D12) | 18,109, in one successor | held |
| Audits and restores (D14, D55, D56) | 96 | held |
| Swaps, moves and replaced notaries (D15, D17, D18, D112, D113, D117, D122) | 142 commands of the new script | held |
| The log goes on (B14, D4, D36, D66, D103, D231, D239) | 13 runs and 79 rounds | held, but for `sheriffs-2` and the two failures on shared cores |
| Voting over a gap (D240, D246) | scripts | **broken: t-core-1, t-core-2** |
| Lost notaries that return (D108, D114, D78) | script | **broken: t-core-3** |

## What no record covered

- Latency and scale (B13, D225, and D231's times). The largest herd had 30 further learners, and the highest rate was 5,000 commands a second.
- Memory snapshots, wrong clocks and bits that flip in memory (D79, D106, D227, D229, D234, D251, D252).
- Nodes that lie, and two histories (D65, D71, D161 against a false node, D172, D258).
- Upgrades (D19 to D21, D204, D350 to D360), S3, lost packs, `give-up` and `archive move` (D183 to D190, D361 to D363), and `tally release` (D177 to D182).
- A successor's refusals (D191, D247), and a branch in a successor (D329).
- Other state machines (D80, D175, D218), overload and abusive callers (D70, D211, D215, D216), and the limits of size (D212, D213, D262).
- Runs of references at their default size, runs that fill a disk (D261), and a ledger that forgets (D86, D263). These were only read.
- CSV, ISO 20022 and `tally batch unpaid` (D141 to D144, D272, D296 to D298, D300 to D304), the export (D332 to D341), and the Java, Python and Node clients (D305 to D319).
- Keys and tokens beyond renewals, revocations and a rotation (D343 to D349), and the units, alerts and probes (D367 to D372).

So of the triggers behind the known bugs, the records had gaps, a successor past a gap, large commands, power cuts with a loss, and slow, full and damaged disks. They lacked edited files, crowds of readers, weak hosts by design, and the other languages' clients. The known bugs' own scripts were not run.

## Leads

- **Two voters that have moved at once cannot finish their moves after a power cut.** They did not find each other, though the third reached both. After `tally resume` one stayed out, and `tally move` refused because it needs all three. The runbook says to edit `peers` for two moves, but `tally move --help` says so only for three. This was seen once.
- **An operator's command can believe a long-retired voter.** Just after a power cut, `tally move` exited 1 and named an earlier holder of the seat. The next try worked. This was seen once.
- **Restarted notaries refused voters whose keys had been renewed,** for at least some seconds after a power cut, in the run that stood for 270 s. Renewals before power cuts did no harm in the new script.
- **A notary's lease is renewed by any voter of which it keeps a record,** such as a candidate whose swap was given up, or a voter that it served earlier. Its roll call also passes over that voter's seat. With a memory snapshot this may weaken R18. This is reasoned.
- **A waiting commit takes more memory than it is counted for.** The voter of t-core-1 had 455 MB resident for about 140 MB of counted cost. That was not separated from the garbage collector's slack.
