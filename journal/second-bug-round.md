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

So every group of fixes brought new bugs, which its own tests had not shown.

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
| `TestLearnersThatIgnoreSignaturesFailALie` | Learners that ignore signatures now show no false entry, since none is attested. So the test plants the removal of that guard too | Its assertion is unchanged |
| The checker's judge | Stricter on P3, and a little looser on the certificate of a proved history | Kept |

Nobody has reviewed the change to `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` by name: one case demanded [inventory-5](bugs/inventory-5.md), and now gives a total.
