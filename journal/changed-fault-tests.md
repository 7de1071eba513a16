# Fault tests that changed since 536a348

A changed fault test can hide the fault that made it fail. So a model that had written none of the changes compared each test
with its form at 536a348, from `git diff -M` and from the lists of test names at both commits. The question was whether it is as strict,
apart from behaviour that was changed on purpose.

## Milder, and made strict again

| test | what had been lost | now |
|---|---|---|
| The simulator's liveness check | Its operator gave a permit whenever any voter was unproven, also after the faults. That could hide a voter that two proven peers never readmit (P6). | After the faults it acts only while fewer than two seats are proven. All 3,000 seeds still pass, so nothing was hidden. |
| `TestDescendantsGetPastABadRelay` | Its successor, `TestLearnersGetPastABadRelay`, had no relay that stalls inside a frame, and none that claims to have pruned. | `TestLearnersGetPastARelayThatOnlyPretends`. The feed passed it unchanged. |
| `TestWhatEarlierVersionsStoredStillOpens` | It took exit code 7, "result not proved", for the receipts of every release. | Only the first release's may give 7, and they must. |
| Upgrades of learners | No test had a learner of the last release under upgraded voters. Every such learner went stale, unseen by `tally status`. | Voters [feed them](feeding-old-learners.md). `TestLearnersOfTheLastReleaseServeThroughARollingUpgrade` runs the real old binary. |
| The checker's cuts | A healed cut used to reset the connections half of the time, and no longer did. | It does again, with real packets too. |
| The checker's upgrade | No voter lost its data or its mark while another ran the old build. | Voters are rebooted, wiped, rolled back, restored, corrupted and swapped between the upgrade's steps. |

The checker's other changes are stricter: faults come more often, a stop has 10 s and not 20, and `resume` needs witnesses.

## Changed with the behaviour, and as strict

| test | change | verdict |
|---|---|---|
| `TestQuorum`, `TestAssess`, `TestAVoterTakesUpNoKeyButItsOwn` | Three unproven voters are no quorum, and `vouch` is gone | Every old case but vouching is there, with more refusals. |
| `TestEveryReceiptOutlivesARestartOfAll`, `TestSubmitsAndBarrierReadsAreLinearizableUnderFaults` | An operator resumes | Only after all marks are lost. Stops and kills still need nobody. |
| `TestARebootedVoterResumesWithOnePeerOnlyOnAnOperatorsWord` | `resume --without` | Stricter: a plain `resume` must fail first. |
| The lab's and the test cluster's operator | They resume at a first start, and the lab once its own faults have left two seats unproven | One lost voter must still come back alone. Both pass `--no-witnesses --old-host-off`, so the vetoes rest on `internal/ops/operator`. |
| The simulator's faults | Retired machines lose data at will, disks move, strangers intrude | Wider. A seat that was revived on its old host never counts as settled, so such a run plays no second loss; the other runs do. |
| `TestRestartNeedsNoUpstream`, `TestLostWritesAreRefusedUntilTheMarkIsReached`, `TestExposedPrefixNeverShrinks` | Every start needs a barrier | They refuse more, and still end by checking the ledger. |
| The runbook test | A reboot empties the marks, and does not delete them | Nearer to a real reboot. It also runs on an old cluster. |
| `TestCredentialTroubleRaisesAlarms`, `awaitFiles` | They revoke by file alone | The same fault as before. Logged revocations have their own tests. |
| `TestDamageToATileAndItsBlockRaisesAnAlarm` | It follows the alarm's new advice | Same damage, same checks. |
| `TestStatusFindsLearnersThatNoSettingsName` | "Placed" means listed in the roster | The same condition in the new feed. |
| `TestEntryLimits`, `FuzzParseNote` | Later kinds of entry, and other signers' lines, are accepted | On purpose. The fuzz test still demands that nothing signed is changed. |
| The three bulk tests | The ledger keeps the progress | Stricter: rivals, a killed voter, pruning, and 40,000 lines for 201. The horizon of 5 s for 2 s only makes the test wait longer. Truncating a progress file is no longer tried. |
| The statement's lies | Moved to `TestEveryLieAboutTheLedgerIsRefused` | Every field of ten calls, for one before. |
| `TestClientsThatStopReadingHoldUpNobody`, `TestStreamsThatFloodLeaveRoomForOthers` | Their code is gone | `TestDeafStreamsHoldUpNoReceipt` uses real voters, and admission has the flood. |
| `TestEveryStorageCallFailsInTurn` | 6 of 12 cases by default, under bursts | New since 536a348, and changed while passing. Every phase and call is still failed; CI runs all twelve. |
| `TestFreshness` | A barrier may pass while its last stale read waits | Log time after a leap now needs one. The assertions are the same. |
| The simulations in `route` | They settle for 3 s, not 2 | New since 536a348. Those run for the comparison, all but churn, pass with 2 s too. |
| `TestNoBitThatFlipsInAVoterIsCertified` | It restarts a voter that exits, as a supervisor would | New since 536a348. An exit costs only time, and every command is still checked. Its rare failure was the product's: a repair missed the write buffers, and a peer refused a whole block over one damaged entry. |
| The checker's `resume` | It is retried while the archive is down | That refusal is on purpose. Recovery is still demanded. |
| `TestBudgetYieldsToConsensus` | The budget has no ceiling of its own | The steps at which it yields are the same. |

No scenario of 536a348 was changed. The lab's judge changed only in its imports.

## The relay tree's tests

| fault | then | now |
|---|---|---|
| False offers to a lagging learner | `TestLaggingLearnerRejectsBadOffers` | The same name and cases in `mesh`, with stripped attachments too |
| A relay forges, withholds or hangs up | `TestDescendantsGetPastABadRelay` | `TestLearnersGetPastABadRelay`, `TestADeadLearnerIsNamedAndLeftOut` |
| A relay passes on what is false | `TestRelayPassesOnWhatItHasVerifiedAndNotYetStored` | Relays now pass on what is sealed: `TestEveryFlippedBitIsCaught`, `TestASealBooksNothing` |
| A stuck learner, thin learners, stopped or replaced voters, nonces | five tests in `feed` | One each in `mesh` |
| Pruned entries | `TestPrunedRangeHandsOverToASnapshot` | `TestPrunedEntriesAreSkipped`, and the alarm on real processes in `internal/testing/alarms` |
| Churn, herds, narrow uplinks, dead or slow voters | the graph's simulations, with up to 10,000 learners | The simulations in `route`. Churn has 300 learners by default, which is milder. It passed once with 1,000 (`-churn.learners`, 140 s), the most that Tally promises. |

The tests of standby connections, pulses, courtesy, gathering and slots went with those mechanisms. So did those of zeros ahead of the log,
disk turns, hand-written parsers, the signature tables, the goroutine crew, and lenders from before 536a348.

## The late changes

A second model, which had written none of them, read the changes from d30ee9d to 69151ee, and the earlier ones that had no full verdict.
Several answered a failure, often on an overloaded machine, by changing the test and not the system.

### Milder

| test | how |
|---|---|
| `TestALightLogKeepsFewLinksUntilItGetsBusy` | The limit on a learner's uplink went from 5 to 8 times the log, after a failure. It measures 7.05, so it fails the first limit. [learners.md](../docs/learners.md#limits) states the 8. |
| `TestAHerdCatchesUpAtTheCostOfOneLearner` | After a failure, the voter's limit became bytes per byte delivered, so it no longer bounds the rate. On unlimited links the voter sends 4.1 times the log's rate for 0.5 s, and passes. The first form was never committed. |
| The simulations in `route` | They settle for 3 s, not 2, after a failure. All that settle so pass with 2 s at 6c4c235, so it hides nothing there. |
| `TestDeafStreamsHoldUpNoReceipt`, `TestABadOrDeafStreamHoldsUpNoOther` | One `UNAVAILABLE` used to fail them. Now they resend, for up to two minutes. A deaf stream that made a voter refuse others for a while would pass. `FULL` still fails. |
| `TestFramesMayBeCutAnywhere` | After `FULL` or `UNAVAILABLE` it resends the command alone, on a new stream. A refusal caused by the bad command beside it, or by the frames before it, would pass. |
| The lab's `TestRunWithFaults` and `TestRunAcrossMachines` | With `wait_when_busy`, a client may be too busy at 200 commands/s under faults, which used to fail them. Every command must still be saved. No file in `scenarios` sets it. |
| Every test that calls `Fill` | It waits out `ErrFull`, and under a shortened horizon it replaces a command that expired. A wrong refusal of either kind passes, unless it lasts. |
| `TestNoErrorThatDeniesSavingMatchesACommandThatWasSent` | The client need no longer take 2,000 commands at once. The check that the test is named for is the same. |
| `TestAnArchiveThatIsUnmountedLaterIsNotFilledAgain` | A barrier now precedes the unmount, so no voter meets the empty mount point before it has the archive's fact. That race is untested, and no test aims at the fix that came with it, `KnownNow`. |
| CI's parallel steps | Their files are in memory, and fewer packages run at once, so they meet no slow syncs. A power cut there cannot see a sync that the lowest layer only pretended. `tracedisk`, `diskfaults -full` and the lab's race run still use the disk. |
| The checker's rig | The test of independence no longer covers the rig, which now shares the lab's code. |

### Made strict again

| test | what had been lost | now |
|---|---|---|
| `TestPretendedSyncIsNotBelieved` | It skipped in CI, whose files had moved to memory. | CI also runs its package on the disk. |
| The tests of `internal/net/link` | They listen on a random port, and a taken one skipped the test. | They try another port. |
| `Fill` | It replaced an expired command under any horizon. | Under the default horizon, an expiry fails the test. |

### As strict, or stricter

| test | verdict |
|---|---|
| `TestFreshness` | As strict, for behaviour changed on purpose: the read may wait for a barrier, which the product bounds at 2 s. Its refusals are the same, and a new test has the frozen time. |
| The rest of the checker | Each old kind of fault comes about as often, and a reboot may now be a power cut. Recovery still has 60 s. A process for each schedule changed no limit. Wrong checksums wait for the upgrade, since the old release ignores them. |
| The first review's own changes | Stricter, all four: the simulator's operator, the relays that pretend, exit code 7 for the first release alone, and the old learners. |
| `TestADamagedIndex`, and the others that use `alone` | 9,000 entries for 2,000, so that the read reaches the damage. Same damage, same checks. |
| `TestDamagedEntryIsNeverServedAndIsRepaired`, `TestWhenAllAreSlowFewAreRelieved` | Stricter: each has one more check. |
| CI's race step | It leaves out the link's engine, which starts no goroutine. |

The other changes add tests, reformat one, or follow a function's new argument. No file in `scenarios` changed.

### Made strict again

Of the milder ones above, these have their earlier form back: the two tests of deaf streams, `TestFramesMayBeCutAnywhere`, the lab's two tests (`wait_when_busy` is gone),
and the 2 s that the simulations in `route` settle for. They then passed 8, 8, 3 and 1 runs of as many on 32 cores at a load average of 50 to 70.
They had been eased because a starved voter refuses commands, even at 200 a second. That is a fault of admission, which cannot tell a starved machine from overload. It is not mended,
so on a few busy cores these tests may fail.
