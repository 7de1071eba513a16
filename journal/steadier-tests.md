# Tests that failed now and then, and what replaced them

Five of nine whole runs of CI had passed before 02f908de. A model went through the tests that [ci-9](bugs/ci-9.md) to [ci-14](bugs/ci-14.md) had left. This page lists every test that it changed.

## Moved to the simulated clock

Their assertions and limits of time are unchanged. There a voter reads each client on its own goroutine, and not in sweeps, and talks to its peers with no UDP. Other tests keep both.

| test | how a stall failed it | what else changed |
|---|---|---|
| `TestAFileGoesOnWhileOneResponseIsArriving` | Its job has 1.5 s of patience. | Stricter. Its client used to connect before the job began, and the handshakes now count too. |
| `TestAFileGoesOnWhileItsReceiptsArrive`, `TestReceiptsComeInResponsesThatASlowLineCarriesInTime`, `TestAFileWaitsForAListOfPaidLinesThatIsStillArriving` | The same, with 5 s. | Nothing. |
| `TestALinePastItsFilesEndIsNeverShownAsBooked` | `upgrade finish` rightly refuses while a voter does not answer. | Nothing. |
| `TestFollowsEveryVoterBeingReplaced` | Under the race detector its learner once confirmed nothing for 5 s. That was never traced. On this clock it can fail so only for a bug. | A retired voter is killed by ending its connections first. It never starts again. `TestEveryVoterIsReplacedUnderLoad` keeps real processes. |
| `TestAStatementProvesItsBalancesAndOverwritesNothingUnasked`, `TestAStreamWhoseNodeIsDownSaysWhereToCarryOn`, `TestWaitingForStatusPassesOnlyALearnerThatStillReports` | Each demands a message of a command that has 1 to 3 s. They were found by reading, and CI then failed the old form of the first. | The last two kill a node by ending its connections first. |
| `TestAnArchiveThatGivesAFalseAnswer`, `TestAnArchiveThatCannotBeWritten` | Their filler expired: see below. | The first paused its voters while it forged the archive. It now forges while the clock stands. |

The replica's lock `fetching` is held across waits, so it has become a `wait.Mutex`. A simulated node can now fetch a snapshot.

## A short horizon that had no purpose left

Many tests that prune gave their clusters a horizon of 5 s. Retention does not wait for ids to be forgotten, so all that it did there was to let a burst of filler expire on a slow host.
These tests have the default of a minute, and are otherwise unchanged. Their filler still fails them on any error. A voter of theirs that takes a snapshot has more ids to borrow than before.

| package | tests |
|---|---|
| `internal/testing/alarms` | Those of `retention_test.go`, with `TestALearnerThatRetentionOutruns` |
| `internal/node/archivist` | `TestARunningClusterMovesItsArchive`, `TestAnArchiveWithNoLabelIsNotSound` |
| `internal/storage/fragments`, `internal/storage/roots` | Those of `cluster_test.go` |
| `internal/voter` | `TestARetiredVoterKeepsNoOtherFromItsSnapshot` |
| `internal/ops/operator` | `TestTheArchiveFindsOutAVoterThatGoesBackAndIsSlowToStart`, `TestAnUnattendedStartHearsOutASlowArchive`, and the archive's cases of `TestAWitnessVetoesAnUnattendedStart` and `TestThreeRestoredHostsAreVetoedByEachKindOfWitness` |

The short horizon stays where ids must be forgotten, as in the tests of successors, files and clients, and beside earlier releases.

## Races in a test

| test | cause | change |
|---|---|---|
| `TestAdoptedResultsAreArchivedOnlyOnceTwoSeatsAgree` | The voter could export a state that the two others had signed before they were cut off, and the learner then rightly archived. With that voter held back, 1 of 3 runs failed with the message of this test. | It waits until the voter exports a state from after the cut. Held back as before, 40 of 40 runs passed. The assertion is unchanged. |
| `TestAFalseSearchBooksNothingBesideAVoterThatLacksTheRuns` | It failed in 1 of 3 runs on a busy host. Its faulty voter could still believe that a peer had its runs, and so asked for no second. That batch [stopped the log](bugs/unchecked-searches.md), which the test's last command needs. | The peer loses its runs before the faulty voter starts, and 16 of 16 runs passed. The other order has a test of its own, `TestAFalseSearchWithNoSecondBooksNothingAtAVoterThatHasLostItsRuns`, which fails if an undecided search passes. The stop is the expected failure `search-under-way`. |

## More room, which is no cure

`TestDeafStreamsHoldUpNoReceipt` is unchanged. Under the race detector it now runs with no other cluster of its lane beside it. It tests the sweeps, so it needs real sockets.

## Left as they were

| test | why |
|---|---|
| `TestLearnersOfTheLastReleaseServeThroughARollingUpgrade` | It runs an earlier release, so it needs the real clock. A log that stands for 2 s fails it. To repeat its reads would hide a learner that is fed only now and then. |
| The tests of `sweeper_test.go`, `deaf_test.go` and `slow_test.go` in `internal/api` | They need real sockets. Two voters that stall for 3 s fail them. |
| `TestOnlyAStreamThatAsksGetsJointProofs`, `TestAVoterSendsTheReceiptOfACommandThatItOnlyExpected` | They were moved to the simulated clock, and moved back. A second model planted a sweep that drops those fields of a request, and both passed there. The second still tries until a starved voter remembers what it expects. |
| `TestSlowCommandsNameTheirStage` | It still asks again when the alarm blames the processors. The store syncs under plain mutexes, which would stop a simulated clock. |
| `TestAFileKeepsItsOrderThroughInterruptionsRivalsAndACrash`, the tests of `server`, `TestACallerPaysForAFrameBeforeItGetsMemory`, the checker's final reads | They have failed only at many times the load of CI, after 10 s to 2 minutes with no progress. |

## A second reader's verdicts

A model that had written none of these changes compared each test with its old form. Its verdicts are model-labelled. Where no planted bug is named, they come from reading alone.

| tests | verdict |
|---|---|
| `TestOnlyAStreamThatAsksGetsJointProofs`, `TestAVoterSendsTheReceiptOfACommandThatItOnlyExpected` | **Less strict on the simulated clock, and so put back.** With a sweep that drops a request's expected leaves and its wish for joint proofs, both old forms failed and both simulated ones passed. |
| `TestAFileWaitsForAListOfPaidLinesThatIsStillArriving` | As strict. Both forms fail if a query gets no more patience on a slow line. |
| The other three tests of slow lines | As strict, with the same limits. Neither form of any of them failed with 512 receipts in a response and no credit for arriving bytes, so they do not guard [that fix](bugs/bursars-2.md), and did not before the move. |
| `TestFollowsEveryVoterBeingReplaced` | The same assertions. Its client no longer meets a real socket's death, and its learner no starved host. The stall that was never traced can no longer show here. |
| `TestALinePastItsFilesEndIsNeverShownAsBooked`, `TestAnArchiveThatCannotBeWritten`, and the three of short timeouts | As strict. What they demand does not depend on sweeps or UDP. |
| `TestAnArchiveThatGivesAFalseAnswer` | As strict. No node runs while the archive is forged, as before. |
| The tests that lost a horizon of 5 s | The same assertions, and none is about forgetting. They now seldom prune or fetch a snapshot while ids are being forgotten. `client`, `internal/ops/cli`, the successors and the earlier releases still do. |
| `TestAdoptedResultsAreArchivedOnlyOnceTwoSeatsAgree` | As strict. It now makes sure of what its assertion had assumed. |
| `TestAFalseSearchBooksNothingBesideAVoterThatLacksTheRuns` and its new companion | As strict together, since the old one met the second order only by chance. The companion reaches that order by sleeping, and on a slow host passes without it. |
| `TestDeafStreamsHoldUpNoReceipt` | Unchanged, and still run under the race detector. |

## The first whole run

CI ran whole on af74366f beside eight other workers, at a load of 80 to 200 on 32 cores, and took 1,919 s. Five checks failed, and no lane but `static` and `tests` had one.

| what failed | cause |
|---|---|
| The linter, in `clients/conformance` | A new test's expression. |
| `TestAReleaseArchiveHasItsVectorsAndNoDeadLink` | The known issues linked to a folder that a release lacks. |
| `TestAnExportWaitsOutAnIndexThatIsBeingMade` | The export's new refusal of settings took in the server's own. |
| `TestAStatementProvesItsBalancesAndOverwritesNothingUnasked` | The product's: [a last try hid the refusal](bugs/last-try-hid-the-refusal.md). |
| `TestAnUpgradeIsNotFinishedBesideANotaryThatGivesNoVeto` | The product's: an upgrade took a slow notary for a silent one. |

862404b5 let `TestAKillBesideAVoterThatLacksRunsStopsOnlyReferences`, which is new in this release, take exit 3 as well as 5. A second model read that change. Both codes mean that nothing is known to be booked, and 3 comes if the read of the asset runs out of time first.
