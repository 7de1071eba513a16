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
| `Fill`, and every test that calls it | It waited out `ErrFull`, and replaced commands that expired. | Any error failed the test, until [it was eased again](#changes-since-5d0f4bcf). |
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

## Admission's tests, since 9981875a

They changed with [the new window](a-pause-is-no-overload.md). This review is model-labelled.

| test | change | verdict |
|---|---|---|
| The window in an overload, after a stall, and on a longer way | A model with clients' credit and shedding | As strict: the same loads and limits, with more seeds or assertions |
| `TestAHostThatMostlyStandsStillIsNotTakenForOverload` | Renamed, on that model | Stricter: it also allows no refusal |
| `TestTheWindowStaysOutOfTheWayOfAHighRate` | The capacity under 450,000 a second rose from 900,000 to 2 million | Was milder, since the stall drained sooner. The old case is back, and passes. |
| `TestALastingOverloadCutsTheCreditUntilItEnds` | It offers twice the lane's rate by the clock | The old workload offered less than the lane could save, so the test was wrong. The assertions are the same. `TestABacklogThatTheLaneKeepsUpWithIsNotRefused` keeps that workload, and demands that all is saved. |
| `TestAStreamThatKeepsToItsCreditIsNeverRefusedAndStaysInOrder` | It checks every command | Stricter |
| `TestALightStreamWaitsForNoRoundOfBusyOnes` | It lets the window fill first | As strict: the light command must still be the first to enter |
| `TestABacklogOfExpiredIDsOpensTheWindowAgain` | A real overload shuts the window | Was milder: with its bug put back it passed, in 140 ms against 40. Its limit is now 100 ms of simulated time, and was 5 s. |
| `TestAFullIntakeRefusesClientsUntilItHasAnswered` | It followed the constant | Was milder, since any bound would pass. It pins 28 MiB now. |
| `TestABottleneckThatWorksInBatches` | New. One assertion, on slow syncs, became an expected failure | Its limit was kept, and 80% of the capacity is still demanded |
| `TestACrowdsHellosShareOneRateAndTheRestAreTurnedAwayAtOnce` | New. It waits for the crowd to be accepted | Right for the limit on hellos. It does not cover a voter's wait behind a crowd's accepts. |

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

## Seven changes since e0dc65d7

This review is model-labelled, and by reading only: nothing was run. None of the changes was found to hide a fault of the product.

| test | change | verdict |
|---|---|---|
| The simulator's `outrun` and `noteRelived` | More images are gone back to. A reverted machine that is fit again counts as current | `outrun` is stricter than at e0dc65d7. `noteRelived` came after two failures and is milder in one point: the operator now vouches for that disk. That is fair, since the fault model already took the seat for recovered, and the notary must accept the disk's last stamp. `callRoll` and the checks for forks still judge the permit. The simulator does not itself compare the two lives' writes. |
| `TestAHedgeBeatsAnotherVotersVotesOnlyIfItWasAhead` | Replaced by `TestAnyTwoRecordersFavourTheDecidedValue` and `TestOfTwoJournalsTheOneWithACertifiedVoteWins` | Stricter: it pinned a wrong order, and they judge by what was decided. Both stop at `Votes.Compare`, short of fence files and `takeVotes`, and neither has a leader that goes back while it runs. |
| `TestTheJournalsOfTwoHedgersShowWhichHedgeIsAhead` | It uses `Votes.Compare`, on synced records only | As strict: the same times, and the winner must be certified |
| `admission-1` | Part of `TestABottleneckThatWorksInBatches` | Stricter: the same seeds, loads and times, and it must now pass. The model's passing does not show that `capped-disks` always recovers within a second, and [it does not](admission-by-rate.md#not-solved). |
| `TestAnArchiveThatHangsStopsNoFile` | Replaced by `TestAnArchiveThatHangsStopsOnlyLinesWithoutAReference` | The same fault, with one outcome reversed on purpose: the old one could pay a line twice. Both runs must end, and a line with a reference must be booked. `TestALineThatMayRepeatAPaymentTooFarBackIsNotSent` checks that a stopped line is not paid. |
| `TestALookAtTheVotersDoesNotWaitOutAPausedLearner` | 500 ms for 10 s | Stricter. It still retries, but no look that waits out `silentGrace` can pass. |
| `TestAmongManyScatteredAccountsEachBalanceAndAbsenceIsProved` | It waits after each 5,000 of its 70,000 commands | The test was wrong: it could pass the documented `MaxPending` of 65,536. Its accounts and assertions are the same. The burst is milder, and is not its subject. |

### Can a successor still follow a losing vote?

With two current journals and one value from the leader, we found no way. It can in these cases, none of which was reproduced.

- **A leader that went back to a snapshot sent two values for one slot (R3).** Each survivor voted for one, and only the lost leader held the first one's certificate.
  Step, priority and proposer tie, so `compareAtParting` gives 1 both ways, and the order of the fence files chooses. The two recorders cannot tell, so `found` should refuse or ask for the receipt.
- **One of two journals is stale in that slot.** It can outrank the one that signed the receipt.
- **Only one voter survives,** and the lost two decided otherwise. The manual says so.

The first two contradict the manual's word that an uncertified receipt holds "if the surviving voter signed it", and are not among the known issues.

## The client's tests under the race detector

On a starved host `TestNoChangeToAStreamGetsPastItsFollower` reported a posting that differed from the truth. It showed another owner's legs with their memo, which the recorded stream does not hold.
So it came from a history that the liar had read with its own rights, and was proved and true. The test now takes that one movement for its hidden form, if it equals an admin's honest read. A model's review found the first version, without that comparison, weaker.
Two tests ran out of time in the same run. No limit changed, but the two tests of size, with 70,000 accounts and 60,000 movements, now run only without the detector.
The second fails under it even on a quiet machine, where a node needs over the client's 10 s for its first pages. So large backlogs have no check for races.

## Changes since d555b58c

This review is model-labelled, by a model that wrote only one of the changes. It read the old and new tests side by side, and every test name that has gone. None was found to hide a fault.

| test | change | verdict |
|---|---|---|
| `TestARotationRevokesAKeyThatACopyOfTheRootHasMade` | Alice is issued anew, where her old key used to go on working | **Milder.** The thief has her key too, and a renewal now replaces a key. The second key must still be refused, now also after her return. The old assertion cannot be kept under rules 3 either: that was tried, and `rotate-ca finish` refuses there. |
| `TestLearnersOnlyListTheArchiveAndEachObjectIsStoredOnce` | After one failure in 24, its count begins once the learners have dropped what the voters had | **Milder for a pack that came with a snapshot,** and as strict for every later one. That the old test was wrong is likely, but was not reproduced. Any other cause still fails it. |
| `TestACandidateThatTrailsIsSeatedOnlyIfItDoesNotDrawLevel` | A new rule | Stricter, since it pins the very look. The rule is less patient: a candidate 300 ms behind is seated after 200 ms without gain, where it waited 3 s. |
| `TestALeaderThatKeepsPausingBrieflyKeepsTheLead` | Replaced by `…HandsOverOnceAndUnforced` | The outcome is reversed on purpose. Stricter: the same seed and pauses for twice as long, one change of term, no hedge, and a bound on latency. |
| `TestAPageThatLeadsToItselfIsReportedAsDamage` | Replaced by `TestNoFaultOfAPageGivesAWrongAnswer` | Stricter: four faults on every page. The old file format is gone. |
| The branch's older value, restored file and damaged key | The error comes from the read | The same faults, and no wrong answer. A start no longer finds the damage; the first read does. |
| The judge's `files.json.gz` | Recorded anew | No planted breach was removed, and two were added. |
| `TestABatchFromBeforeRunsWereNearIsSkippedOrJudged` | Replaced by `TestACutSkipsAReferenceWithNoSearchOnceARunIsClaimed` | It stood in for the core, and the new one runs the core. |
| Enrolment's tests of reservations, old folders, fast clocks and roots by date | Replaced in `listing_test.go` | They asked the command to refuse. The new ones let it go on, and ask the voters to refuse the key, which is stricter for the cluster. An operator learns later that a key is useless. |
| `TestACommandThatAVoterTookBeforeARevocationIsNotLoggedAfterIt` | Now `TestACommandThatIsLoggedAfterItsSendersRevocationIsDenied` | The same steps, and it must pass. |
| Three tests of `ca.pem` | They run under rules 3 | The same assertions. Rules 4 have `TestAVoterLogsWhatItsCAFileBarredWhileTheLogWasStopped`, which does not restart a voter on an older file while the log is still stopped. |
| Two tests of invented reports | `TestNoLearnerInventsChangesOrRepeatsAnothersReport` | Stricter: four forgeries by three callers, and a true report must pass. |
| `TestAClientReadsOnlyItsOwn` | The stranger is a third client | As strict for a stranger. The payee's rights changed on purpose, and are pinned. |
| `TestEveryLieAboutTheLedgerIsRefused` | A deadline for each call | The old test was wrong: after its one deadline every lie looked refused. |
| The early link, the backup's pace, the zeros' 10 ms grid, three renewals' setups and messages, a learner's `ca.pem` | They follow the product | As strict |
| `TestAnOutgoingVotersDiskIsKeptAfterAGiveUp` | After a failure, the newcomer drops the pack first | The old test was wrong: it raced with a newcomer that rightly saved the pack again. The refusal must now also name the index. |
| The simulator's `doomed` | After a failure, it also asks about the process's open call | The reviewer's own change; [its reason](testing-spares-and-faltering.md#the-checker-and-the-simulator). A hundred other seeds had the same counts of losses with and without it. |
| The lab | A named seat's spare has its notary; a late learner does not stop the load; more packet workers; fewer clients confirm in `national-peak` | No check is milder. Swap times and crowds' figures cannot be compared with earlier ones. |

Four later changes also had a second reader (model-labelled), who found each as strict as before: the simulator's `doomed`, which gave two seats a loss at once; the helper `redate`; the audit's bound on ids;
and `TestAnOutgoingVotersDiskIsKeptAfterAGiveUp`, which raced a voter that rightly saved the pack again.

## Changes since 5d0f4bcf

This review is model-labelled, by a model that wrote none of the changes. None was found to hide a fault, but `Fill` now could. A verdict is by reading, unless it names a planted bug.

| test | change | verdict |
|---|---|---|
| `TestAWideGapIsFetchedFromSeveralSources` | At most one refusal, and no shares, since the host's timing now decides who is asked | As strict together with `TestEqualSourcesShareAGapAndAForgerIsHeardOnce`, but shares are checked only in simulated time. Both failed when the forger was kept, and the new one when only one source was asked. |
| `TestASourceIsTooSlowOnlyBesideAQuickerOne` | Gone with equal turns | Its successors are stricter. `TestBadSourcesHardlyDelayAFetchFromQuickOnes` failed when no range was late, and `TestLittleIsFetchedTwiceFromVotersOrOverAFullLink`, narrowly, when lateness was a fixed time. |
| `TestNeitherAStragglerNorABoasterSetsTheNextLap`, and three tests fitted to new types | The lap goes to the furthest plausible source | As strict: the same inputs, and one exact outcome |
| Three tests of whom a voter turns to | In simulated time | As strict: the bodies are the same. On a starved host the voter could rightly turn elsewhere. |
| `killDuring` | The sender and the voters run in turns | The old one was wrong, since the sender could finish first. Stricter: it must die of the kill. The kill now always finds the voters paused, and that lines are then in flight is not asserted. |
| The judge's `inOwnHistory` | It does not ask about entries past a stuck schedule's log | The old one was wrong. No schedule passes that failed before, since a stuck one always fails its recovery. |
| `TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll` | After a failure, its reader has 2 minutes for 10 s | **Milder in time,** with the same bound on what is read. The fault behind it is mended, and `TestAStreamGoesOnWhileAnyAccountGetsAPage` keeps the default patience, for two accounts. |
| `TestAFullIDWindowStopsOnlyNewCommands` | A horizon of 15 s for 5, and 5 s for the refusal, which had 1 | **Milder in time,** with the same assertions. It had not failed, but a starved host could miss the second. |
| `TestAResultThatTwoVotersDisputeIsUnknown` | The error may not also say that nothing was sent | Stricter |
| Waits for a free address, a witness, unproven voters, a connection and the browser; a pause while an archive is copied | Set-up only | As strict |
| The conformance suite's `tellEach` | A trial in which a true answer passed is repeated | The old one was wrong: it blamed a client for taking a true receipt. False data still fails at once. **Milder** in two points: a barrier's place and path, which came only by chance, are falsified only in `TestEveryNearMissOfAValidProofIsRefused`, and a field that clients may ignore need not come again. |
| `TestClosingEndsAPaymentThatIsUnderWay` | Part of `TestAllTriesUnderOneIDHaveOneOutcome` | The same assertion, on a payment that the ledger refuses |
| `TestAVoterNamesTheLearnersThatLagLeast` | New | It failed with the random order put back in `currentFirst`. It does not go through `Peers`, and passed with a shuffle planted there. |
| The three `TestFetcher…` tests | In simulated time | As strict: the bodies are the same |
| `TestAFileGoesOnWhileOneResponseIsArriving` | After two failures, its client connects before the job | As strict for a slow answer, and **milder** for a cold start, which three tests with 5 s of patience still cover. That the handshakes caused the failures is inferred. |
| `Fill`, and so `Prune` | After two failures under stalls, it replaces a command that ends as expired or unknown once its id is past the horizon | **Milder, and not restored.** Such a refusal is right, so the old one was wrong on a stalled host. But nothing checks that the host stalled: a cluster that itself holds a command past the horizon now passes, any number of times until the deadline. |

## Three late changes

This review is model-labelled, by a model that wrote none of the changes. It is by reading only.

| test | change | verdict |
|---|---|---|
| `Fill`, and so `Prune` (e8631db1, e6f2560f) | After failures, a filler that ends expired or unknown past its horizon is replaced | **Milder,** and the row above that says "any error fails the test" no longer holds. The expiry that failed it was right: the log stood at 1,605 entries for over 8 s, with syncs of over a second and a horizon of 5 s. But nothing checks that the host stalled. A product that stalls, or loses a command until its id expires, now passes if the replacements are saved within two minutes. Any cause of `ErrUnknown` is excused past the horizon, and such a filler may be saved too, so `Fill` can exceed its count. That path was not run. A strict form would replace a filler only after a measured stall of the host. |
| `TestAFileGoesOnWhileOneResponseIsArriving` (5d55e68c) | After failures, the client connects before the job | As strict for its subject: the same line, file, patience and assertion, and an earlier stall earns no skip. **Milder for a cold start** within 1.5 s; three others still start cold, with 5 s. The recorded failure was in the first read, before any line was sent. That handshakes took the time is likely, but not shown. |
| The `Fetcher`'s three tests (7974ddd6) | In simulated time, over pipes | As strict: the same faults and assertions, though on no real socket. The old ones were wrong to need an answer within the product's 2 s on a starved core. |

Both readers found the change to `Fill` and `Prune` milder, since it would pass a stall of the product too. It is reverted.
