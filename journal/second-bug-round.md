# The second round of bug fixes

It starts from e0dc65d7. Every tester, fixer and reviewer was a model, and all verdicts here are model-labelled. [bugs/](bugs) has a file for each bug that was worked on,
and the [known issues](../docs/known-issues.md) list what is open.

## Testers of e0dc65d7

| tester | part | finds | the worst |
|---|---|---|---|
| electors | The core, and [a record against every promise](promises-at-e0dc65d7.md) | 5 | A fork inside the fault model (electors-3) |
| remitters | Clients and connectors | 12 | Five ways to pay twice, and four to pay wrongly |
| sextons | The operator's tools | 8 | Voters prune what they have just seen damaged in the archive (sextons-5) |

## Testers of the fixes

Each had written none of the code, and had up to half an hour on a very busy host. Most "held" verdicts rest on a few runs.

| tester | fixes | regressions that it found | the same bug by another way, or others |
|---|---|---|---|
| masons | Repairs, syncs at a start, successors | masons-1, and one form of masons-3 | masons-2, 3, 4 |
| sheriffs | Notaries and forks | sheriffs-1 to 4 | sheriffs-5, 6 |
| coopers | What counts as a copy | coopers-2 to 5 | coopers-1, 6 |
| factors | Payment files | factors-1, 2, 3, 8, 9, 10 | factors-4 to 7, 11, 12 |
| ushers | One verified index, and readers | ushers-1 to 4 | ushers-5, 6 |
| beadles | The voters' addresses and renewals, and the mends of masons', coopers' and sheriffs' finds | beadles-2, 3 | beadles-1 |

So every group of fixes brought new bugs, which its own tests had not shown.

No tester has tried these fixes on real processes: strain-2, refused-1, 2, 4, 5 and 6, drills-8, 9 and 10, electors-4, remitters-2, inventory-10, tellers-8, ci-2, tremors-1, heralds-1, herds-7, wardens-3, world-2,
those of factors' finds, ushers-3 and 4, and beadles-2.

## What the fixes cost

`scenarios/steady.json`, at 40,000 commands/s, on a 32-core VM with no other work. The two commits ran in turn, three times each, and the host was busy in the first pair. Every command was saved.

| ms, p50 / p99 | e0dc65d7 | 7b115527 |
|---|---|---|
| A receipt, in three further pairs of runs. The host was busy in e0dc65d7's first two | 23 / 40, 23 / 42, 20 / 34 | 21 / 38, 21 / 36, 20 / 35 |
| A read | 3.0 / 54, 1.5 / 12, 1.4 / 12 | 3.0 / 44, 1.6 / 35, 1.4 / 31 |
| A read of one's own write | 54 / 114, 48 / 74, 49 / 75 | 54 / 101, 51 / 79, 50 / 76 |
| The wait for a confirmed result | 9.5 / 20, 9.6 / 17, 9.6 / 16 | 9.5 / 19, 9.6 / 16, 9.6 / 16 |

The slower reads are likely those of the newest entries, which a learner now shows only once they are confirmed. Each bug's file has its cost in availability.

## Fault tests that changed

The testers above read the changed tests of their groups. These are the ones that they did not find as strict as before.

| test | change | state |
|---|---|---|
| The operators of the checker, the lab, the simulator and `TestNoAccidentLosesAReceipt` | They resume when a voter is not vouched for after a power cut, since the fix of forks-2 and electors-3 has the log wait there | The reviewer judged this a new step, which the rules forbid. The checker's and the lab's were then narrowed to a seat whose data their own fault destroyed. The other two still resume where nothing is lost. [sheriffs-2](bugs/sheriffs-2.md) stays open until the step can go |
| `TestADeadNotaryStopsOnlyItsVoter` | Its last power cut no longer empties a notary | Weaker, for the same reason |
| The model clerk | No false answers where notes are missing under version 5, and less cover of version 4 | The dropped answers are the expected failure compared-1 |
| Two tests of giving a range up | They demanded that a last copy be deleted, and are turned round | Nothing checks that all nodes prune again, and some do not (coopers-4) |
| The bounds on a learner's requests to the archive | They grew, since it now reads back what it prunes | Kept |
| `TestAPackThatANodeCannotSaveKeepsItFromSavingNoOther` | It runs without `retain` | A new test covers a node that prunes |
| `TestLearnersThatIgnoreSignaturesFailALie` | A balance now comes with the certificate of the attested state, so learners that ignore signatures show no forged one. The test plants the earlier choice of certificate too | Its assertion is unchanged. Not reviewed |
| The checker's judge | Stricter on P3, and a little looser on the certificate of a proved history | Kept |

Nobody has reviewed the later mends of tests: a8576cb0, and 8981556c, which also leaves the learners' reads out of one test's old record. Nor has anybody reviewed the change to `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` by name: one case demanded [inventory-5](bugs/inventory-5.md), and now gives a total.
