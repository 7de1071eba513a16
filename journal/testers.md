# Who looked for the bugs, and which fixes were tried

Every tester and reviewer named here is a model. Each had the code, the promises and the known bugs, and none of the fixers' notes. A bug's name starts with its tester's.

## Testers of 9bca2f6

| tester | part | new bugs |
|---|---|---|
| quorum | the core, and [every promise](promises-at-9bca2f6.md) | 3 |
| callers | the clients and connectors | 7 |
| tools | the operator's tools | 10, of which one is also callers-4 |

## Testers of the fixes

Each read a group of changes, and tried to break them on real processes for 7 to 20 minutes, which is less than the 30 that were asked for. Every one of them found new bugs, so more are to be expected.

| tester | part | new bugs | fixes that it only read, or did not reach |
|---|---|---|---|
| payments | the ledger, bulk files, the switch to rules 3 | 7 | |
| heirs | the successor | 5 | consensus-4, money-5 |
| clocks | the replay, time, custom machines | 3 | design-4, -10, consensus-10, disks-2, clients-3, herd-4, leads-5, operator-2, reports-5 |
| witness | resume, marks, moves | 5 | specs-1, -2 |
| shelves | storage, the archive, backups | 5 | disks-3, -4, -7, -9, storage-4, -5, -9, network-1, specs-3, -4, -6 to -9, record-11, reports-13, leads-3, design-11, quorum-1 |
| branches | the feed, limits on callers, links | 3 | access-1, -7, -9 to -11, design-12, network-2, -4, -6, -8, -10 to -13, herd-5, -6, reports-14, -15, outside-10, -11, quorum-2, stress-2 |
| readers | the Go client, statements, the verifier | 5 | money-4, design-5, -8, -9, stress-1, known-6, reports-4, access-12, clients-5; it ran no lying learner |
| badges | credentials | 6 | access-4 to -6, record-7, reports-10, -12, operator-1, -5 to -7, -10, -11, -13 |
| second | the fixes of payments', heirs' and clocks' finds | 6 | heirs-2, -5, clocks-4, -5, payments-1, -3, -6, -7 |
| third | those of witness's and shelves' | 3 | |
| fourth | those of branches', readers' and badges' | 3 | |

## Testers of d73e908

Each had about an hour.

| tester | part | new bugs |
|---|---|---|
| ledgerbook | the core, with lost writes and hung disks, and [every promise](promises-at-d73e908.md) | 6 |
| wires | the clients and connectors, beside a lying learner | 10 |
| vaults | the operator's tools, S3 and upgrades | 12 |

## Testers of the later fixes

Each had about 30 minutes. Again every one found new bugs, and many of those had come with a fix.

| tester | part | new bugs | fixes that it only read, or did not reach |
|---|---|---|---|
| streams | the feed | 7 | leads-1 with forged entries, K25, herd-5, -6, most of network-N |
| tills | bulk files and the ledger, with the fixes of second's finds | 11 | |
| mirrors | the client, probes, custom machines | 11 | |
| crypts | storage and the archive | 10 | vaults-9, restore-1 |
| ballots | memory snapshots, resume, the successor | 6 | |
| seals | credentials, hung disks, mirrors-1, crypts-1 | 5 | K25, access-1, -9, part of access-7 |
| gauges | borrowed ids, and the changed tests | 2 | |
| purses | the fixes of tills' finds | 10 | |

## Testers of 0f6caca

Each was given an hour, and took 40 to 52 minutes. They also ran the scripts of the fixes above that nobody had tried, and for most of those did no more than that and read the change.

| tester | part | new bugs |
|---|---|---|
| dials | the core, with torn sectors, a full window of ids and custom machines, and [every promise](promises-at-0f6caca.md) | 5 |
| porters | the clients and connectors, across upgrades, rotations and successors | 8 |
| stewards | the operator's tools, on data of both earlier releases | 7 |

## Testers of the fixes after 0f6caca

Each was given about 30 minutes, and took 12 to 28. Every one found new bugs.

| tester | part | new bugs | fixes that it only read, or did not reach |
|---|---|---|---|
| wardens | credentials and the feed | 7 | parts of access-9 and -10 |
| wallets | the fixes of purses' finds, and K14 | 8 | payments-5 across the switch |
| scions | K2, restore-1 and the successor | 5 | restore-1 on a forked log |
| cellars | vaults-7 and the archive | 7 | vaults-13 |
| tellers | the fixes of dials' finds | 1 | dials-1, dials-2, dials-due |
| runners | those of porters' and stewards-6 | 6 | |
| couriers | those of wardens' in the feed | 4 | the clock alarm under delay and loss |
| pockets | those of wallets', and revocations in a successor | 4 | porters-10, claim-1 |
| cousins | those of scions', and porters-2 | 6 | |
| attics | those of cellars', stewards-9 and shelves-8 | 4 | cellars-8 |
| joggers | those of runners' | 3 | runners-1 beside a lying learner |

Three fixes were undone in whole or part, since what they broke was worse: those of runners-2, wardens-3 and wardens-7, with part of wardens-4.

## Testers of b15561ff

Each was given an hour, and took 40 to 55 minutes. They also ran the fixes above that nobody had tried. porters-10 was only read, and couriers-4, tellers-1 and cousins-4 were run in part.

| tester | part | new bugs |
|---|---|---|
| herds | the core, with far and lossy paths, 96 learners and 36 swaps, and [every promise](promises-at-b15561f.md) | 7 |
| clerks | the clients and connectors, on slow lines and full disks, by the manual | 7 |
| keepers | the operator's tools, with full disks, forks and copies by hand | 12 |

## Testers of the last fixes

Each was given about 30 minutes. Every one that ran found new bugs.

| tester | part | new bugs | fixes that it only read, or did not show |
|---|---|---|---|
| granaries | the archive's gaps, keepers-5 to -8 and -10 | 6 | |
| heralds | canvass-1, newcomer-1, herds-1, seals-4 | 2 | seals-4 behaved as before in its runs |
| legacies | K2, cousins-5, estates-1 and -2, and keepers' finds in successors | 3 | two carried eras |
| bursars | joggers-2, dormant-1, herds-5 and the fixes of clerks' finds | 4 | K14's naming of denied debits |
| musters | herds-2 to -4 | 2 | |
| tremors | herds-6, for liveness only | 1 | keepers-12, granaries-4 and -6 |

## Testers of 842c7184

Each was given an hour, and took 57 to 59 minutes. They also tried the fixes of those six testers' finds.
They only read musters-1's first bound, the later fork checks of keepers-3 and -4, the advice of `state_missing`, and some small fixes beside bursars-1 to -4. Nobody provoked K14's naming of denied debits.

| tester | part | new bugs |
|---|---|---|
| anvils | the core, with one-way cuts, reordered packets, limits and read-only disks, and [every promise](promises-at-842c718.md) | 3 |
| cashiers | the clients and connectors, with signals, runs side by side and cut answers | 6 |
| janitors | the operator's tools, killed at each step, through links and as other users | 9 |

## Testers of the fixes after 842c7184

Each was given about 30 minutes, and most had less, since they started late or stopped early. Every one found new bugs.

| tester | part | new bugs | not reached |
|---|---|---|---|
| pursers | cutoff-1, K14, cashiers-1 to -3 | 6 | |
| sentries | anvils-1 to -3, heads-1 | 1 | clusters mixed with a release, and anvils-3's timing |
| wardrobes | janitors-1 to -9, cashiers-4 and -5 | 6 | S3, and clusters before `upgrade finish` |
| almoners | cashiers-6, the fixes of pursers' finds, and reruns for its own | 7 | |
| stocktakers | granaries-1, keepers-5, attics-3, sentries-1, heralds-1, musters-1, stocktakers-1 | 2 | S3, and false answers about trust |

The fixes of almoners' and stocktakers' finds were tried only by their finders.
**No tester has tried** the fixes of wardrobes-1 to -5, lock-1 or race-1. The scripts of wardrobes' finds pass.
Leads that nobody followed: with a holder paused, three learners of 9bca2f6 were not ready after 99 s; with two voters away, new thin learners took 46 s to start a snapshot;
a learner with no state on a predecessor's genesis may write abandoned packs to the archive; and a dotted date under `--date-order mdy` may change a file's identity across the upgrade.
One fix was undone, since what it broke was worse: see [wardrobes-1](bugs/wardrobes-1.md).

## The reproducers, and the simulator

All 198 reproducers of the bugs that were known at 9bca2f6 ran at 45ef5e8, and 189 showed the right behaviour. That of leads-1 still showed its bug. The other eight are below.
At f644d7b the simulator passed 100,000 fresh seeds of each fault model, from seed 2,169,000,000.

They ran again at 4848568, with the same nine exceptions. leads-3b could not be set up on the busy machine, and was right when run alone.
leads-1's test no longer gets as far as a verdict, since the learner takes nothing; [its successor](bugs/leads-1.md) has the same cases.
At 22378e7 the simulator again passed 100,000 fresh seeds of each model, from seeds 3,710,000,000 and 3,720,000,000. That was before dials-4's fix was put behind the switch.
At ca9bc5f `tally-check` passed 32 fresh schedules with 1,906 faults, 12 of them upgrades from 9bca2f6.
The earlier testers' recorder passed four strict runs with 256 faults at 28d66f1 and a9d1ca2, once it knew rules 3's `too_old` and a successor's carried era. Its matrix of 363 commands passed too.

At 6361460 the 198 reproducers had the same nine exceptions. Seven others could not be set up, for want of `nft` or `mkfs.btrfs` or on the busy machine, and were right when run again.
consensus-2's patch needs a test helper that has moved, and passes under its new name.
At 85dd97e, since when the core has not changed, the simulator passed 100,000 fresh seeds of each model, from 4,830,000,000 and 4,840,000,000, and caught every planted fault.
At 6361460 `tally-check` ran eight clusters for 15 minutes, as long as its default two for an hour: 73 schedules and 4,504 faults, with no violation. 19 were upgrades from 9bca2f6, and 12 from 536a348.

At 5aa2dd7, the last change to the product:

- `tally-check` ran 19 more schedules, with 1,103 faults. **One failed:** with seed 382585913058, upgrading from 9bca2f6, a thin learner still ran 10 s after SIGTERM. No answer was wrong.
  It had just taken a snapshot, and the log stood. The load average was about 400, and the checker itself stalled for 6 s. Five reruns of that seed passed, and the cause is not known.
- The recorder ran twice with `-strict`. Seed 4701 passed. Seed 4702 reported four answers of `FindReference`, where its judge is behind rules 3, and nothing else.
  Two said `booked`, truly, of a hold that was still open. Two said `unknown` for another date than the booking's, at or below the name's floor. Its matrix last ran at a9d1ca2.
- The main job's three failures ran together, alone on 32 cores: `herd-one-machine` for 80 s, with a backup of voter a at 2 s and its restore at 32 s, as the 400 learners were catching up across the swap.
  All caught up, all 160,469 commands were saved, and every check held. p99 was 42 ms, but 82 ms during the catch-up, and a fifth of the reads got no answer.

`TestAPowerCutWaitsForTheOperatorAndLosesNothing` and `TestTheOnlyHeadsWordKeepsNoRangeFromAnotherLearner` each failed once at a load average of over 400 on 32 cores, and a model repeated that by freezing their processes.
In the first, `resume --timeout 3s` rightly exits 3. In the second, the test's own dial times out after 10 s. Both are unchanged: retries were written for them, and left out as a change of their limits.

After 842c7184, `go test ./...` ran seven times in a row on a busy machine, at five commits from ca8255ee to 8c9b8c70, and passed six times. The failure was [the harness's](changed-fault-tests.md).
Other runs showed [heads-1](bugs/heads-1.md), [lock-1](bugs/lock-1.md) and [race-1](bugs/race-1.md).
`tally-check` passed 16 schedules with 921 faults at 7a32f3f2, and 8 upgrades from 9bca2f6 with 549 faults at c4cdbe9e.
At 55d78b92, the last change to the product, 186 of the 198 reproducers were right. leads-3b was right when run alone, and consensus-5 once a test file with its patch's name was renamed.
The other ten are the nine exceptions and consensus-2, as before. Their adapted copies were not run again, nor was the simulator, whose core has not changed.

- The patches of consensus-6, known-1, network-12 and outside-10 no longer apply or compile. Their test files were run alone, outside-10's with one more parameter, and pass.
- money-7, money-8 and record-3 pay a second time with `--again`, and ran with `--batch`. storage-8 ran with the new step `tally archive give-up`. A tester found each copy as strict.

## Tests that are milder than they were

- `store/crash_test.go`: installing a snapshot needs room first, since the old log is set aside and not deleted.
- Learners may list the archive and read its heads, where a test demanded that they send it nothing. Their requests are bounded instead.
- The checker repeats a learner's refused restore with `--risk-data-loss`, since its other faults may hide the voters or the archive. A refusal that names another history fails the run.
- `TestNewVotersWithAnotherStateClaimNothing` allows a newcomer to second the first, right hash. It had failed once, and that is the likely cause, though it did not repeat.
- The replica's harness gives each call a new name, so its tests never meet the limit for one name.
- `TestTwoMovesSurviveARestart…` allows 2 s more, for the wait of voters that restart together. A tester found that right.
- `TestEveryEntryOutlivesWipingEachVoterInTurn` waits for a wiped voter's vote, not its readiness, while the archive is away ([vaults-7](bugs/vaults-7.md)).
  `TestASurvivorThatTookASnapshotInAStalledSuccessor…` sends its six megabytes of filler one by one, since together they outlived their ids on starved cores. A tester found neither weaker in what it protects.
- `TestAPenaltyOutlastsAnotherAddressOrKind` and `TestAReportIsHeardThroughAnyListedLearner` demand less, with the fixes that were undone. See below.

## A second reading

A model that had written none of these read each change. No one else has read what it then changed.

| test | verdict | given back |
|---|---|---|
| `TestAPenaltyOutlastsAnotherAddressOrKind` | As strict for an address and a kind. Its third case, an absence, is the expected failure of wardens-3. | Nothing was needed. |
| `TestAReportIsHeardThroughAnyListedLearner` | Milder. Three refusals were turned round, and no expected failure had those cases. | They are in those of wardens-4 and wardens-7. |
| `wiped`, in `internal/feed/mesh` | Stricter than before, since the voter now chooses whom to ask. But both versions did the voter's waiting for it: its four tests passed with that wait deleted from `searchVetted`. | It waits only when the voter does, and a slow node's handovers are slow too. Two tests now fail without the wait. |
| `unbacked_test.go` | `AsOf` and `HasKeys` keep the cases as they were. But `TestAVoterThatIsRestoredFromAPrunedBackupIsUnbacked` had come to pass for lack of keys, even with the check for a restore deleted. | Its voter has keys, and it fails without that check. |

Another model read the later changes.

| test | verdict |
|---|---|
| `TestOneCheckOfALongArchiveLetsNoDiskGo`, `TestAStatementLeavesALearnerThatMakesNoHeadway`, `TestWhatIsSpoiltBeforeItIsPrunedIsSavedAgain` | Stricter. |
| `TestAnOutgoingVotersDiskIsKeptAfterAGiveUp` | It had come to pass with its rule deleted. `TestAGiveUpKeepsTheDiskEvenIfTheNewcomerHoldsAll` gives that back. |
| `wipeBeside` | As strict: it was only split in two. |
| The skips in `TestASearchWaitsForHistoriesThatAreStillArriving` and `TestAWaveGoesOnWhileItsReceiptsArrive` | As strict. A planted hang failed each, and was not skipped. |

The first of these models made the checker's judge [as strict as a successor's promises](changed-fault-tests.md#milder-for-a-time-and-strict-again). With it, twelve schedules that found a successor passed at b15561f, two of them upgrades from 9bca2f6.
In nine the thin learner was put ahead of every full survivor, five of those by an earlier form of that fault, and with 8 s of other faults.
