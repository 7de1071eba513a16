# Fault tests that changed since 536a348

A changed fault test can hide the fault that made it fail. So each change was read by a model that had written none of them, from `git diff -M` and from
the lists of test names. The question was whether the test is as strict as before, apart from behaviour that was changed on purpose.
The simulator's operator and fault model, the checker's rig, and the lab's network and judge count as tests. No scenario of 536a348 was changed.
A test that is named as replaced, or under "then", is only in the history.

There were three reviews. The second found tests that had been eased after a failure, most of them on an overloaded machine.
Several had one cause, a fault of the product: admission took a starved voter for an overloaded one. [That is mended](a-pause-is-no-overload.md), and the tests have their strict form back.

## Still milder

| test | how | what makes up for it |
|---|---|---|
| `TestChurn` | 1,000 learners by default, the most that Tally promises. The relay tree's simulation had 10,000. | `TestChurnOfTenThousand` runs always, on a light log. CI runs the heavy one with 3,000 too, by `-churn.learners`. |
| `TestEveryStorageCallFailsInTurn` | 6 of 12 cases by default | Every phase and call is still failed, and CI runs all twelve. |
| CI's parallel steps | Their files are in memory, and fewer packages run at once, so they meet no slow syncs. | `tracedisk`, `diskfaults -full`, and a second run of `storage` and `oldcluster` use the disk. The checker slows syncs on purpose. |
| Every test with real nodes | After failures on a starved machine, at most two clusters a core run at once, and one for two cores under the race detector. No test's own load or limit changed, but they disturb each other less. | Starvation has tests of its own, in admission, the client and the simulator. |
| The simulator's operator | After the faults it may give a permit if the certificate of a readmission is held by no running voter or candidate. It does not ask the learners. | In the 14 seeds that led to this, no learner held it either. The 3 in which a candidate did still failed, and the product was mended. |
| The checker's rig | The test of independence no longer covers it, since it shares the lab's runner, network and disk. | It covers the clients and the judge. A second test lets the rig import those parts of the lab, and no other. |

## Milder for a time, and strict again

| test | what had been lost | now |
|---|---|---|
| `Fill`, and every test that calls it | It waited out `ErrFull`, and replaced commands that expired. | It was [loosened and tightened once more](loosened-tests.md). |
| `TestNoErrorThatDeniesSavingMatchesACommandThatWasSent` | The client no longer had to take 2,000 commands at once. | It has to. |
| `TestDeafStreamsHoldUpNoReceipt`, `TestABadOrDeafStreamHoldsUpNoOther`, `TestFramesMayBeCutAnywhere` | They resent after a refusal. | One refusal fails them. |
| The lab's `TestRunWithFaults` and `TestRunAcrossMachines` | A client could be too busy at 200 commands/s. | That option is gone. |
| `TestALightLogKeepsFewLinksUntilItGetsBusy` | A learner could send 8 times the log, and sent 7.05. | The limit is 5 again. A new code for light logs sends 4.15. |
| `TestAHerdCatchesUpAtTheCostOfOneLearner` | It no longer bounded the voter's rate. | It allows 2.6 times the log. The sealer's ceiling is modelled there, so this bounds only what comes on top; `pace` tests the real one. |
| The other simulations in `route` | They settled for 3 s. | They settle for 2 s. |
| `TestAnArchiveThatIsUnmountedLaterIsNotFilledAgain` | A barrier hid the race that it had found. | No barrier. The product is mended, and a second test provokes the race. |
| `TestDescendantsGetPastABadRelay` | Its successor had no relay that stalls inside a frame, or claims to have pruned. | `TestLearnersGetPastARelayThatOnlyPretends` |
| `TestWhatEarlierVersionsStoredStillOpens` | It took "result not proved" for every receipt. | Only those of version 1 may give that, and they must. |
| `TestPretendedSyncIsNotBelieved`, and the tests of `internal/net/link` | They skipped in memory, or on a taken port. | CI runs the first on the disk, and the others try another port. |
| Upgrades of learners | No test had an old learner under upgraded voters. Every such learner went stale. | Voters [feed them](feeding-old-learners.md), and a test runs the old binary. |
| The simulator's liveness check | Its operator gave a permit whenever any voter was unproven. | After the faults, only while fewer than two are proven. |
| The checker's cuts | None reset its connections. | Half do, with real packets too. |
| The judge, at a successor | It excused any attachment that the genesis listed, and the rig gave a thin learner's entries up if `found` advised that. | The operator must have given `--without-attachments`, and nothing may be lost under a certificate that the surviving voter signed. The rig gives no entry up. One disaster in three leaves the thin learner ahead, so that these rules meet cases. |
| The checker's upgrade | No voter lost data or its mark beside the old build. | They are rebooted, wiped, rolled back, restored, corrupted and swapped between its steps. |
| The checker's final reads | Seed 38525034146 ran out of time on a starved machine, where the checker stalled for 28 s and its own decoding was slow. The nodes' logs were then read side by side. The minute bounded the slowest read and no longer their sum, so every node could be about four times slower. | A second reader found that milder, and they are read in turn again. The minute still includes the checker's decoding, so a starved machine can fail it. |
| The checker's recovery in an upgrade | Seed 213 ran out of time while nodes were still being restarted, and the checker had stalled for 38 s. The minute then began anew at each change of a build. An upgrade has at least nine, so one in which every restart took 50 s would have passed. | A second reader found that milder. The faults, the whole upgrade and the recovery share one limit again, which is the faults' length and a minute. That seed has passed only under the milder limit. |

## Changed after a failure, because the test was wrong

| test | what was wrong | verdict |
|---|---|---|
| `TestALearnerThatRetentionOutruns` | It made 400 ids at once under a horizon of 5 s, so a slow machine rightly refused them. | As strict. The same 40 MB go in ten parts, with no retry, and the checks are the same. |
| `TestNoPaymentIsLostToAnyRunOfFaultsOfTheArchiveAndTheLog` | It made 4,096 ids at once under that horizon. | As strict, by a second reader. The same commands go in eight parts, with no retry. |
| `TestDeafStreamsHoldUpNoReceipt` | Its honest stream never pinged, so it was closed after a minute. | A second reader found the first repair milder. It now goes on with new streams after 30 s, and never pings, which that reader found as strict. |
| `TestAVoterThatLacksAFileOfItsLogDoesNotCountAsVoting` | It could remove a file that held live votes. Its other failure was [the product's](bugs/steady-1.md). | A second reader found that it could end too early, so it watches for three more seconds. |
| `TestARestoredBackupNamesTheArchiveThatItsLogHas` | It stopped the learner before the voters had logged the archive's place. | As strict, by a second reader. It waits for that entry, and asserts the same. |
| `TestAClockThatIsOffIsNamed` | It failed once, and the line was not kept. By reading, it took the alarm's first text, from before the third clock was heard. | As strict, by a second reader. It waits only for a verdict, and the first one must name the right clock. |
| `TestTwoMovesSurviveARestartOfEveryProcessAtAnyMoment` | Voters that restart together [now wait](bugs/ballots-2.md). | Longer, and not yet read by a second reader. Its 2 s count from the end of that wait. |
| The checker's `resume`, beside an emptied archive | It took "has no label" for a fault. | As strict, by a second reader. That passes only during the checker's own fault. |
| `TestAHerdReplacesConnectionsThatAnOutageHasCut` | It failed on cutting a link that had just closed. | As strict, by a second reader. Every open link is still cut. |
| `TestAVoterWithADamagedLogOnAFullDiskStartsOnceThereIsRoom` | In 3 runs of 133 under load the start set nothing aside, and so never met the full disk. By reading, the killed voter had not yet synced the part that was then damaged, which is a torn tail. | As strict. It restarts the voter first, which syncs the log, and then kills it as before. A second reader had found a plain stop milder, and asked for a sync and a kill. |
| `TestALearnerThatIsThinOnlyByItsFlagIsNoSourceOfASuccessor` | Since [K2](bugs/K2.md)'s last fix, a founding on a thin learner alone names the lost attachment, with exit code 4. | As strict, by a second reader. It still demands a refusal. |
| `TestEveryReceiptOutlivesARestartOfAll` | It failed once on the open bug [ledgerbook-5](bugs/ledgerbook-5.md). Its learner was killed twice within 0.3 s of the log's going on, and so was no witness for `tally resume`. No receipt was lost. | Its first power cut keeps that timing, but resumes with `--no-witnesses`. A second cut, once the learner has seen the log go on, resumes with that witness. `TestALearnerThatIsKilledInDoubtIsAWitnessWithinFiveSecondsOfItsBound` has the case between. As strict but for ledgerbook-5, by a second reader. |
| `TestFoundRefusesFilesThatProveNothing` | It failed once. A voter's file that is made thin is refused with another message if the voter held a vote. | The spoilt file now has no votes, as in its usual runs. No second reader. |
| `testcluster`'s `Stop` | A test that started a node as its last step failed once, since SIGTERM came before the node had asked for signals. | Slightly milder, by a second reader: that death is excused if the node has logged nothing. Crashes and hangs still fail. |
| `TestLaggingLearnerRejectsBadOffers` | It failed once on a very busy machine. Its mock sent each span once, so a request that timed out lost the forgery. | As strict, by a second reader. The mock answers every request, and the test waits for the true entries before it counts them. |
| `TestDeadlinesFreeAReaderAndAWriter` | Its wait raced with the writer. | As strict. It waits for both buffers, and asserts the same. |
| `FuzzApply`, `FuzzAnswers` | They knew one encoding, and took a public proof of absence for a leak. | As strict. Each input has one exact outcome. |
| The simulator's failover | It let a swap seat a key that a revival had discarded, while another seat lost data. | Right. That is two losses, which `sitting` excludes and `any` still plays. |
| The simulator's roll call | It demanded no veto where a copy of a disk had signed. | Right. The operator's word is false there. The permit is still given, so a fork would show. |
| The checker's `resume --without` | It was given once, though a later fault took another mark. | Right. It is given only after the checker's own faults, and recovery still has 60 s. |
| The checker's `resume` | It took the refusal for a fault while the archive was down. | Right. That refusal is on purpose. |
| The checker's `resume --without`, again | The next fault could roll a voter back while the command still ran. | As strict, by a second reader. No limit or check changed. |
| The judge, at a successor | It looked for a state in the successor's log, although that had rightly been dropped. | As strict, by a second reader. Such an answer of a thin learner or a lost voter is set aside, as their others are. From any other node it is now a violation. |
| The traced disk's power cut | A folder that did not exist yet was an error. | Right. Nothing can be lost from it. |
| `TestChurnOfTenThousand` | New. Its first limit for a voter, 1.8 MB/s, failed at 7.4. After a change to the product it is 3. | It replaces no test. But that is ten times its log, so it does not show that a voter's cost is independent of churn. |

## Changed with the behaviour, and as strict

| test | change | verdict |
|---|---|---|
| `TestARetryNeedsNoArchiveForEntriesBeforeItsLastAttempt` | With the archive away, the first attempt must now be refused, and then takes `--new` ([K14](bugs/K14.md)) | The retry that it tests is unchanged, and has no flag. A second reader found it as strict for that. |
| `TestQuorum`, `TestAssess`, `TestAVoterTakesUpNoKeyButItsOwn` | Three unproven voters are no quorum, and `vouch` is gone | Every old case but vouching is there, with more refusals. |
| `TestEveryReceiptOutlivesARestartOfAll`, `TestSubmitsAndBarrierReadsAreLinearizableUnderFaults` | An operator resumes | Only after all marks are lost. Stops and kills still need nobody. |
| `TestARebootedVoterResumesWithOnePeerOnlyOnAnOperatorsWord` | `resume --without` | Stricter: a plain `resume` must fail first. |
| The lab's and the test cluster's operator | They resume at a first start, and the lab once its own faults have left two seats unproven | One lost voter must still come back alone. Both pass `--no-witnesses --old-host-off`, so the vetoes rest on `internal/ops/operator` and the checker. |
| The simulator's faults | Retired machines lose data at will, disks move, strangers intrude | Wider. A seat that was revived on its old host never counts as settled, so such a run plays no second loss. |
| The story `rolled_back_voters_catch_up` | Nobody tells the voters where the candidate is | Stricter, with the same outcomes. |
| The rest of the checker | Faults come more often, a stop has 10 s and not 20, and `resume` needs witnesses | Stricter. An old voter gets no copied mark, which is that build's known fork. |
| `TestARestartNeedsABarrier`, which replaced `TestRestartNeedsNoUpstream`, `TestLostWritesAreRefusedUntilTheMarkIsReached`, `TestExposedPrefixNeverShrinks` | Every start needs a barrier | They refuse more, and still end by checking the ledger. |
| `TestFreshness` | Log time after a leap needs a barrier | Its refusals are the same, and a new test has the frozen time. |
| The runbook test | A reboot empties the marks, and does not delete them | Nearer to a real reboot. It also runs on an old cluster. |
| `TestEnrolmentWorksAsWritten` | Every node must end a revoked learner's tail, and refuse its handshake | Stricter. The old check was met by the caller's own files. |
| `TestCredentialTroubleRaisesAlarms`, `awaitFiles` | They revoke by file alone | The same fault. Logged revocations have their own tests. |
| `TestDamageToATileAndItsBlockRaisesAnAlarm`, `TestADamagedIndex` | New advice; 9,000 entries for 2,000 | Same damage, same checks. |
| `TestDamagedEntryIsNeverServedAndIsRepaired`, `TestWhenAllAreSlowFewAreRelieved`, `TestConcurrentUse` | One more check each | Stricter. |
| `TestNoBitThatFlipsInAVoterIsCertified` | It restarts a voter that exits, as a supervisor would | Every command is still checked. Its rare failure was the product's: a repair missed the write buffers. |
| `TestEntryLimits`, `FuzzParseNote` | Later kinds of entry, and other signers' lines, are accepted | On purpose. Nothing signed may change. |
| The three bulk tests | The ledger keeps the progress | Stricter: rivals, a killed voter, pruning, and 40,000 lines for 201. Truncating a progress file is no longer tried. |
| The statement's lies | Moved to `TestEveryLieAboutTheLedgerIsRefused` | Every field of ten calls, for one before. |
| `TestClientsThatStopReadingHoldUpNobody`, `TestStreamsThatFloodLeaveRoomForOthers` | Their code is gone | `TestDeafStreamsHoldUpNoReceipt` uses real voters, and admission has the flood. |
| `TestStatusFindsLearnersThatNoSettingsName`, `TestBudgetYieldsToConsensus` | They follow the new feed | The same conditions. |
| The world of `route` | Its sealer spaces blocks as the real one does, and its clock has a grain of 20 µs | That made four tests fail. Each was answered in the product, and no limit changed. |

## The relay tree's tests

| fault | then | now |
|---|---|---|
| False offers to a lagging learner | `TestLaggingLearnerRejectsBadOffers` | The same name and cases in `mesh`, with stripped attachments too |
| A relay forges, withholds or hangs up | `TestDescendantsGetPastABadRelay` | `TestLearnersGetPastABadRelay`, `TestADeadLearnerIsNamedAndLeftOut` |
| A relay passes on what is false | `TestRelayPassesOnWhatItHasVerifiedAndNotYetStored` | Relays now pass on what is sealed: `TestEveryFlippedBitIsCaught`, `TestASealBooksNothing` |
| A stuck learner, thin learners, stopped or replaced voters, nonces | five tests in `feed` | One each in `mesh` |
| Pruned entries | `TestPrunedRangeHandsOverToASnapshot` | `TestPrunedEntriesAreSkipped`, and the alarm on real processes in `internal/testing/alarms` |
| Churn, herds, narrow uplinks, dead or slow voters | the graph's simulations | The simulations in `route` |

The tests of standby connections, pulses, courtesy, gathering and slots went with those mechanisms. So did those of zeros ahead of the log,
disk turns, hand-written parsers, the signature tables, the goroutine crew, and lenders from before 536a348.

## The tests of files and the ledger, since 9981875a

About 110 tests went with ids, progress files, the planner and the old search of histories. The command's tests of files were read nearly in full, and the planner's, the progress file's and the search's unit tests only by name.
Each story of a double payment was held against the new code, and [several paid twice](testing-payments.md).

| then | now | verdict |
|---|---|---|
| `TestAFileKeepsItsOrderThroughInterruptionsRivalsAndACrash` | The same, with senders as processes | As strict: same file, faults and checks |
| `TestAFileIsFinishedAfterItsIDsAndEntriesAreGone` | SIGKILL, and all is pruned | Stricter |
| `TestASuccessorFinishesAProgressFileAndSendsAgainWhatItLost` | `TestAPrunedSuccessorFinishesAFileAndSendsAgainWhatItLost` | Stricter: 30,002 lines for 2, and money |
| `TestAClerkWhoFollowsTheAdvicePaysEachBillOnce` | `TestACarelessClerkPaysEachBillOnce`, `TestAFileThatIsKilledEditedAndDoubledUnderFaultsPaysEachBillOnce` | Stricter in stories, lies and voter faults. **Milder** in that no random story has a successor or forgets references; each has a test of its own. |
| The three slow lines | `client_bulk_line_test.go` | As strict: same speeds, patience and lengths |
| `TestASearchWaitsForHistoriesThatAreStillArriving` | Deleted, and back as `TestAFileWaitsForHistoriesThatAreStillArriving` | As strict. It failed, and the product was mended. |
| `TestPaymentsAreLookedForInTheArchive`, `TestPrunedHistoriesDoNotMakeAFileWaitForAPausedVoter` | The first was deleted, and the second's file read no history | Were milder. `TestAPaymentFromBeforeTheUpgradeIsFoundInTheArchiveThoughAVoterIsPaused` has both. |
| `TestOnlyAnOpenWithTheMemoOfAClaimIsTakenForOne` | Deleted with its rule | Was milder. The rule is back, and `TestNoEarlierReleaseSendsAgainWhatABatchHasPaid` runs the real programs. |
| `TestAListOfOverlapsIsWholeOrSaysThatItIsNot` | Deleted, and back as `TestAListOfPaidLinesIsWholeOrSaysThatItIsNot` | As strict. It failed, and the product was mended. |
| `TestAFileAsksWhereItCanReadNeitherAccountUnlessItsLinesAreNamed` | Deleted | On purpose: the ledger's notes need no right to read. Before the upgrade it is a limit. |
| payments-5 | A line of a version 3 file stood for one by id | Was milder. It has both now. |
| wallets-7 | It counted entries, which a sender of one line at a time would pass | Was milder. `TestRefusedLinesTakeFewRoundTrips` counts round trips. |
| runners-3 | `TestAFileWhoseNewIDsHaveExpiredFailsAndNamesTheClock` | **Milder:** no clock is really slow. |
| `TestMoneyIsKeptAndARestoredNodeAgrees`, `TestEachNameIsBounded` | They stopped at version 3 | Were milder, since they no longer ran the newest version. They run both now. |
| The ledger's tests of version 3's files | They name that version | As strict |
| porters-9 | `TestAPostOfAVoidHoldPaysNoOtherHold` | Stricter: same faults, three posts for one, and returns |
| payments-7 | A passing test | Unchanged |
| ledger-2, K23 | `limits_test.go` | No fix. They now assert the limits that the manual states. |
| A cut in a last row's time, down to its day | Accepted | On purpose. It changes a reference's date, which stops the whole file later and pays nothing twice. |
| `TestALinePastItsFilesEndIsNeverShownAsBooked` | `denied` for `invalid` after the upgrade | As strict |
| The checker's traffic | 3 in 4 settlements by reference, for 1 in 2 | As strict, since a new hold answers only to that |

## Changes to the lab that move its figures

None changes what the judge demands, and latency still counts from the time at which a command was due. But each improves a figure with no change to the product,
so two builds can be compared only under one build of the lab.

| change | what it improves | verdict |
|---|---|---|
| From 100 learners on, they run in the scheduler's idle class, on one thread each | Receipts' p99 beside a herd on one machine | Fair as a stand-in for separate machines, and no proof of them. Staleness pays for it. |
| After a drop, learners' connections go on 25 µs apart | The same, at a release | A milder herd: 0.2 s for 400 learners. It counts against their catch-up. |
| `log_bytes_written` leaves out the index | A voter's writes, by 0.14 times the log | Fair only beside the count of all files. |
| A shared cap judges each packet by the latest arrival | Losses on narrow links | Fair. The rate is the same, and the drops that it ends were the lab's own lateness. |
| Packets are carried on their senders' processors with a short time slice, and memory is warmed for heaps too | Rate and p99 | Fair. The peers get both. |
| Senders share a client through a funnel | The highest rate | Fair to the cluster. A program that calls one client from many threads gets less. |
| `BenchmarkBesideAbuse` gives voters, abusers and the timer their own cores | An honest client's p99 | Fair, but not comparable with earlier runs. |
