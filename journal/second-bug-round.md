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

## Testers of 48a8dd1d, and of the fixes after it

| tester | part | finds | the worst |
|---|---|---|---|
| jurors | The core, and [a record against the promises](promises-at-48a8dd1d.md) | 6 | A tail's index went back (jurors-3) |
| drovers | Clients and connectors | 7 | A successor books an id that was called expired (drovers-2, open) |
| reeves | The operator's tools, and 14 earlier fixes, which held | 4 | A restore to a wrong folder deleted other data (reeves-2) |
| bailiffs | Fixes to starts and resumes | 7 | A fork, once the returning voters were revoked (bailiffs-6) |
| tylers | Fixes to changes of key and notary | 4 | A fork that the fix of forks-13 brought (tylers-1, narrowed) |
| locksmiths | [Listed keys](listed-keys.md) | 9 | A fork that signed reports brought (locksmiths-4) |
| executors | Fixes to successors and the archive | 5 | A successor dropped a signed payment (executors-1) |
| paymasters | Fixes to payment files | 8 | Three ways to pay twice, and three to pay wrongly or not at all |
| lectors | Fixes to reads and stops | 5 | A lying learner passed an old prefix as fresh (lectors-1) |
| marshals | The mends of bailiffs' and tylers' finds, and copies of disks | 5 | Two more ways to the fork of bailiffs-6 |

## Testers of bb36b006, and of the fixes after it

| tester | part | finds | the worst |
|---|---|---|---|
| assessors | The core, and [a record against the promises](promises-at-bb36b006.md) | 1 | A flipped balance was served as confirmed |
| carters | Clients and connectors, and the fixes of paymasters and lectors | 2 | `--repeats` paid a third batch's line again (carters-2) |
| vergers | The operator's tools, and the fixes of marshals, executors and locksmiths | 4 | An old key could end the one in use (vergers-1) |
| tipstaffs | Fixes to starts, and sim-1 | 2 | A wiped voter could get no new notary (tipstaffs-1) |
| almsmen | Fixes to successors and payment files | 4 | A successor dropped a signed payment (almsmen-3) |
| doorkeepers | Fixes to credentials, and each role | 4 | A revocation stalled a file's run (doorkeepers-4) |
| weighers | Later fixes, and the recorder | 2 | A split account was paid (weighers-2). The fix of inventory-38 stopped payments, and was taken out |

No new tester has met the triggers of these fixes on real processes: sim-1, inventory-12 and 18, outside-26, sleep under `tally dev`, checker-1, badges-4, compared-1, factors-3, lectors-1 to 3, and locksmiths-4.
Those of tipstaffs-1 and 2, doorkeepers-1 to 4 and weighers-2 had only their finders' scripts.
Nor has one tried the older fixes of refused-1, 2, 4, 5 and 6, inventory-10, ci-2, tremors-1, heralds-1, herds-7, wardens-3 and world-2.

These leads were not followed:

- `tally restore` once kept asking a retired voter, in a cluster of two releases.
- `tally status --wait` exits 0 beside the alarm of an archive that was moved under load.
- `successor found` leaves lost notaries unrevoked, and once demanded `--give-up` though damage had spared every batch.
- `tally release` once passed a disk in a test that had spoilt a pack. By reading, a newcomer had mended it.
- An unused token for `fay` stays valid after the root invites `fay+x`, and `issue alice+new` needs no `--same-holder` after `alice` was revoked.
- `renew --also-named` finds no credential of an invited node, and `revoke` without `--dir` refuses a replaced key's serial.
- `tally bulk --dry-run` takes a split account before the amount `1.2E+03`.
- On one core, eight blackouts had not drained after four minutes.

The tests of these were not seen to fail without their fixes: the first port of listed keys, tylers-2 to 4, forks-7, 15 and 16, K6, bailiffs-1, 2, 3, 5 and 6, and drovers-7.

## Testers of 40ff5f44, and of the fixes after it

| tester | part | finds | the worst |
|---|---|---|---|
| tallymen | The core, and [a record against the promises](promises-at-40ff5f44.md) | 0 | With `-strict`, 9 of 31 runs failed on sheriffs-2 |
| scriveners | Clients, the JSON API, `verify` and the examples | 4 | A denial did not end an earlier try, which could pay twice (scriveners-2) |
| castellans | The operator's tools, and upgrades | 5 | An unused token took a later holder's accounts (castellans-2) |
| curators | Fixes to the archive and successors, and of scriveners' finds | 3 | The fix of inventory-36 served another history's entry, and was taken out (curators-1). curators-2, a slow read, went with it |
| linesmen | Fixes to the feed, tails and payment files | 2 | A split account was still paid (linesmen-1) |
| doubters | A fix of inventory-28, the limits and the changed tests | 1 | A fork, if one question was late (doubters-1) |
| chamberlains | The fixes of castellans' finds, and K22 | 2 | A token of the last release is refused (chamberlains-1) |
| reckoners | The mends of linesmen's, curators' and doubters' finds, and sim-2 | 1 | References such as R1001 were refused (reckoners-1) |
| proofers | The mend of reckoners-1, for five minutes | 1 | More such references are refused (proofers-1) |

Of the list above, lectors-1 to 3, doorkeepers-1 to 4, badges-4 and tipstaffs-1 and 2 have since held, with their triggers met. The first, third and fifth leads became castellans-3, 5 and 2, and the seventh is mended.
No new tester has tried the mend of proofers-1. The fork of doubters-1 had only its finder's script. The triggers of tails-1 and last-alarm-1 were met only in part, and K22's tester found the build before its fix as quick.

Never tested: real snapshots of a running machine's memory, hundreds of learners or the full load under faults on the fixed code, NFS and Podman.
One lead was not followed: on saturated cores, all three voters' calls to their notaries timed out for three minutes, perhaps through the recorder's own proxy.

## Testers of 755a68b5, and of the fixes after it

| tester | part | finds | the worst |
|---|---|---|---|
| quorists | The core, and a record against the promises | 2 | A false veto stopped the log after a reboot of all three voters (quorists-1) |
| brokers | Clients, files and receipts | 5 | `--repeats` let a post pay a bill twice (brokers-1) |
| millers | The operator's tools, and upgrades | 4 | A successor never started (millers-3) |
| glaziers | The fixes of ci-7, brokers-1, quorists-1, porters-9 and chamberlains-2, and the change for sim-5 | 4 | A post could still pay twice (glaziers-2). One was a regression |
| coiners | The fixes of castellans-4, millers-1 and millers-2 | 3 | A successor still took a used name (coiners-2) |
| wheelers | The fix of quorists-2, and then of its own first find | 2 | **A fork,** whose code e0dc65d7 has too (wheelers-1). Its fix brought a stop (wheelers-2) |
| weavers | The fixes of brokers-2 to 5, millers-3, glaziers' finds and hasty-resume-1 | 4 | A stalled sender paid after a close (weavers-2). That and weavers-3 were regressions |
| fullers | The fixes of wheelers-1, coiners' finds, hasty-resume-1 and weavers-1 and 2, and the changed tests | 2 | **A loss** in a successor (fullers-1). fullers-2 was a regression |
| dyers | The fixes of wheelers-2 and fullers-1 and 2 | 2 | Both were regressions. The first fix of fullers-1 could lose entries at another moment (dyers-2), and was replaced |

CI found [ci-7](bugs/ci-7.md), and the checker [hasty-resume-1](bugs/hasty-resume-1.md). The testers of those two fixes could not show that they met the races. No new tester has tried the present fix of [fullers-1](bugs/fullers-1.md). The last testers still found bugs.

The record of quorists had nine runs, with about 850 faults, 254,000 receipts and 422,000 reads, and no fork, loss or wrong answer. Its judge caught all 35 spoiled copies. Five runs passed.
Of the others, one stalled on overloaded cores, one had a misleading line in a log, one changed a notary in a way that is no longer supported, and one raised `archive_damaged` for a false read. A tenth was stopped at sheriffs-2.
It covered P1 to P7. It did not cover P8, successors, memory snapshots, wrong clocks, lying relays, stolen keys, lost packs, upgrades or rotations.

These leads were seen once or only read, and nobody followed them:

- `tally successor fence` with a wrong `--data` says that the signing keys are erased, and the true ones remain.
- `tally audit` calls an archive sound whose label is missing.
- A voter that had installed a snapshot logged that an honest peer "sent something false".
- A learner that had caught up on a nearly full disk still had its alarms about that, until a restart or for some time.
- A post's own reference is not compared with other leading zeros, and a later sender whose file is refused stops no earlier one that has yet to begin.
- A batch that is closed again by a rerun may take a later run off `tally batch list`, or replace a close by one from a slower clock.
- Four of dyers' runs, on three builds, never came to the jump that they waited for.
- While an earlier loss in the archive stands, a node does not look for another beyond the first 4,096 packs of its log.
- The entries of [millers-3](bugs/millers-3.md), [quorists-2](bugs/quorists-2.md), [glaziers-2](bugs/glaziers-1.md) and [wheelers-2](bugs/wheelers-2.md) each name a narrower case.

## The scripts of the known bugs

All 88 ran together at cabdaf9e, and 78 were right. `tally bulk --again` now waives nothing, so their loaders ran as copies that give the waiver which the refusal names.

| scripts | outcome |
|---|---|
| answers-2, guards-4, guards-6, tellers-10, world-report85 | They show their bugs, which are open |
| strain-5 | The host was too busy to set it up. It was right on a quieter one |
| forks-12, tellers-8 | They could not be set up, since fixes changed their steps. The first is right as its variant `both`, and the second as a copy that takes a short history for proof of pruning |
| forks-5 | It could not be set up, since a key's first command now waits until the log lists that key. A copy whose payer has used her key before is right, and shows the bug on e0dc65d7 |
| world-2 | It needs systemd |

At 4a710194, 81 were right and none showed its bug. world-report85 ran as a copy that gives the new flag. forks-5, forks-12, inventory-45 and tellers-8 lacked their changed steps, world-report88 and 94 an S3 server, and world-2 systemd.

At 47018478 all 88 were right, and 37 variants. At 48f2daec the 87 but for strain-5 ran again, and were right. Most ran once, on a busy host, and with no control.
The loaders gave the waiver that a refusal names, and these ran as copies: forks-5, whose payer has used her key and pays at the leader; forks-12 as `both`; inventory-45 and tellers-8 with `--repeats`; strain-5 with a longer load; and world-report85 and 88 with their new settings.
tellers-9 passes only since its command is gone. answers-2, forks-8, forks-13 and inventory-30 pass, and remain known issues with narrower triggers.

## The last checks

All ran on an overloaded host. After 250cf4db the product changed only in which CSV cells count as sums, and the simulator has been the same since 67df6422.

| check | commit | outcome |
|---|---|---|
| 100,000 fresh seeds of each model | 40ff5f44 | `sitting` and `any` passed. Each notarised model stopped at its fifth failure, after about 99,000: [sim-2](bugs/sim-2.md), [3](bugs/sim-3.md), [4](bugs/sim-4.md) and [sim-keys-1](bugs/sim-keys-1.md). |
| The same, with other seeds | 67df6422's simulator | `sitting` and `notarised-any` passed. `any` passed too. **One seed of `notarised-sitting` did not recover:** [sim-5](bugs/sim-5.md), which is open. None broke safety. |
| Half an hour of `tally-check`, fresh | 250cf4db | 16 schedules and 1,783 faults. 15 passed. **One failed,** by a mistake in the checker's own trap ([checker-2](bugs/checker-2.md)), and was not run again. |
| Upgrades from e0dc65d7 under load and faults, with steps back | ea40bda0 | 6 schedules and 577 faults passed. They begin without notaries, and the recorder's upgrade with them. The checker first had to learn that release's `--no-notaries`, and to excuse that release's own index, which goes back (history-1) and had failed five schedules. |
| The independent recorder, with `-strict` | 250cf4db | **It does not pass.** Six of eight runs did, and two failed on [sheriffs-2](bugs/sheriffs-2.md) alone. None showed a fork, a loss or a wrong answer. |
| Its author's direct cases | 250cf4db | Four of five sets passed. One swapped the archive for an empty folder just after the start, and three nodes labelled that, as they may before the log names an archive. With the swap 15 s later it passed. |
| `tally-sim plant` | About 7e919c3f | **It did not end.** 119 bugs were caught, one was missed and now has a test as its catcher, and one trap ran out of time, untraced. The last two were not tried. [checker-2](bugs/checker-2.md) has these. |
| `tools/repeat-changed-tests.sh` | 44856fd9 | Cut short after three packages, which passed. |

## What the fixes cost

`scenarios/steady.json`, at 40,000 commands/s, on a 32-core VM with no other work. The two commits ran in turn, three times each, and the host was busy in the first pair. Every command was saved.

| ms, p50 / p99 | e0dc65d7 | 7b115527 |
|---|---|---|
| A receipt, in three further pairs of runs. The host was busy in e0dc65d7's first two | 23 / 40, 23 / 42, 20 / 34 | 21 / 38, 21 / 36, 20 / 35 |
| A read | 3.0 / 54, 1.5 / 12, 1.4 / 12 | 3.0 / 44, 1.6 / 35, 1.4 / 31 |
| A read of one's own write | 54 / 114, 48 / 74, 49 / 75 | 54 / 101, 51 / 79, 50 / 76 |
| The wait for a confirmed result | 9.5 / 20, 9.6 / 17, 9.6 / 16 | 9.5 / 19, 9.6 / 16, 9.6 / 16 |

Later commits ran in the same way.

| a receipt, ms, p50 / p99 | e0dc65d7 | that commit |
|---|---|---|
| e3252580. The host was busy in the first run | 26 / 45, 22 / 40, 21 / 37 | 21 / 36, 21 / 38, 20 / 34 |
| d928c794, with the fix of [sim-1](bugs/sim-1.md). The host was busy throughout | 29 / 54, 29 / 51, 34 / 60 | 50 / 112, 42 / 75, 41 / 68 |
| c255ccbc. The host was busy in the first run | 27 / 46, 19 / 34, 19 / 33 | 24 / 42, 24 / 41, 23 / 40 |
| 250cf4db. The host was busy in the first pair | 23 / 40, 20 / 34, 20 / 34 | 25 / 42, 25 / 43, 24 / 40 |
| The same in `failover.json`, which now misses 50 ms | 33 / 48, 32 / 45, 32 / 47 | 40 / 68, 36 / 54, 36 / 52 |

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

A later reviewer found a8576cb0 and 8981556c stricter, and the test of a lie as strict, though it accepts almost any violation. 48a8dd1d is slightly looser, since no running voter loses its archive any more.
Nobody has reviewed the change to `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` by name: one case demanded [inventory-5](bugs/inventory-5.md), and now gives a total.

### From 48a8dd1d to cabdaf9e

A reviewer that had written none of them read these. Since then K22 and wardrobes-6 are known issues again, with their old expected failures, and the snapshot under a first notary and the split row are listed too. The rest stands as of bb36b006.
Later, `mayTakeImage`, the credentials' tests but for wardens-7's, R16's assertions, the voter's rejoin, the archive's test of 48a8dd1d and the test of a lie were made strict again, and the operators narrower. [The next review](review-of-changed-tests.md) has those.

| test | change | verdict |
|---|---|---|
| The simulator's `mayTakeImage` | After a fork at seed 1298, it takes no snapshot of a voter that has been given its first notary and has no listed key under it yet. | The fault model was narrowed to pass, which the rule forbids. The fork is real, but outside the promise ("had none then"), and the command waits until that key is listed. The promises should say when a voter counts as having a notary, and a fixed case should keep the fork. |
| The simulator's `settled` | After three seeds failed, a fit voter's key counts as whole again after a return to a snapshot. | Milder, since the operator resumes in more runs. It mends the simulator's own account, adds no step and weakens no check for forks. No hidden bug was found. It now takes the word of the notary's rules, which are under test. |
| The simulator's `needsOperator`, `TestADeadNotaryStopsOnlyItsVoter`, and the checker's and the lab's operators | The operators resume in fewer cases. The test empties a notary beside one reboot, and not beside a power cut. | Stricter than at 48a8dd1d, but still milder than at e0dc65d7. They pass over a real bug, sheriffs-2, which is listed. Its script now shows only the reset notary, and no longer the lost disk. `harmed` never resets, so an old loss can excuse a later wait. |
| `TestARevocationThatWasNeverLoggedOutlivesANodesFiles` (K22) | The admin runs `status` and `credentials refresh` until the revocation is logged. | A new step, which the rule forbids, and **it hides a real bug**. Until somebody with the list calls, the revoked user gets back in. K22 has left the known issues. It should return, with the old expected failure. |
| `TestARotationRevokesAKeyThatACopyOfTheRootHasMade` | It demanded that the true holder still works after the rotation. Now the operator issues her a new credential first. | A new step, which the rule forbids, and it covers a loss of behaviour. A key from a copy of the root can now replace hers, and the rotation then succeeds while she is locked out. The security notes admit that a thief of the root can do so, but the advice for a stolen root says only to revoke strangers, and not to issue her again. |
| `TestANameThatOneCopyOfTheFolderHasReservedIsRefusedToAnother` | Deleted with the reservations, and not declared. | Under rules 5 other tests show that only one key works. No test was found for two copies that issue at once before the upgrade is finished, so wardens-6 may be back there. Its entry still names this test. |
| `TestAnOlderCAFileLetsNobodyBackInEvenAfterARestart`, `TestCredentialTroubleRaisesAlarms` and, undeclared, `TestTheCAFileRevokesAnEnrolledNameWhileTheLogIsStopped` | They run only under earlier rules. | Milder, and no bug was found. A new test covers the refusal under rules 5, but no Go test raises `ca_files_differ` there. |
| `TestAClockDaysAheadOfTheVotersRevokesNothingInTheFolder` | Deleted with the check that it tested. | Replaced for rules 5 only. Earlier releases take the name's next certificate for revoked, as badges-4 says, and `revoke` no longer guards against that. |
| `TestNoLearnerInventsChangesOrRepeatsAnothersReport` | It tries signed forgeries only while the log moves. | Milder, but nothing is hidden. The rest is wardens-7, which is listed and has an expected failure. |
| Two assertions of R16 | No call has to move the record any more. | Milder than forks-7 needs. They could still demand it of each sync that begins once a quorum relies on the disk. No bug was found. |
| `wardrobes-6.py` | Deleted though it does not pass. A test of the message replaces it. | Milder, since the script also demanded that the successor starts. `resume` still refuses until the seal is moved. The bug's entry says so, and the known issues do not. |
| The checker's `fitsIndex` | A learner may give a later certificate if that is 500 ms old, and it has shown none that fits. | Loosened to fit new behaviour, which the API's documentation states. It does not check that the learner was cut off. |
| The two tests of a rejoin after a pack is given up | Without notaries the operator adds `--never-restored`. The voter's test runs only with notaries. | A new step, and a dropped case. The step is the recorded cost of fixing inventory-31, and hides no bug. The voter's case without notaries should return. |
| `TestAnAccountThatItsCommaHasSplitIsNeverPaid` and `TestOneOwnersSpentReferencesLeaveRoomForAnothers` | The first opens the joined account. The second's last step expects `full`. | Both are milder on purpose. A split row is still paid if the joined account does not exist, and an owner at its bound books no new reference. |

As strict, by reading alone: the simulator's `changeNotary` (a new fault, whose exception matches the product's), `TestALostNotaryAndAnotherVotersPowerCut`, the tests of an empty mount with `K6.py`, `inventory-9.py`, the tests of notaries' vetoes, the reworded planted bugs, `TestBoundsAreLoggedAndHeldTo`, the replacements for operator-17, rotation-2 and rotation-3, inventory-31's test, the changes in retention, alarms, oldcluster, successor and backup, the clerk, and the other changes in bulk and the ledger.

Not read: the failing seeds' traces, `resumeWithNotary`, most scripts that were deleted as passing, the Go tests that replace `guards-5.py`, `sextons-6.py` and `wardrobes-6.py`, the payment scripts, `client_bulk_test.go`, `comma_test.go`, and the changed tests of the client, the API, the transport and most of the mesh.
