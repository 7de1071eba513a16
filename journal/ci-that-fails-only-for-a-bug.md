# A CI that fails only for a bug

CI refused [three submissions in a row](set-aside.md), each for other tests. It ran six lanes and the compiler at once.

## What changed

- Downloads and the earlier releases come first. Compiling, linting and the simulated churn follow, and only then the lanes with clusters.
- Each lane has its own network, processes, `/dev/shm` and temporary folder. No result is cached, and nothing is retried.
- One `go test ./...` replaces three lists of packages, so that CI runs the README's command. A wrapper gives each package the disk or memory, and two packages the whole machine.
  Running that command in a lane of its own would have run most tests twice.
- The log ends with each failed package's first panic or race report.

## The tests that had failed

A model repeated each on two to four cores that the other loops and the compiler shared. None failed.

| test | cause | passes in a row |
|---|---|---|
| `TestBytesThatChangeAfterSubmitAreNeverSaved` | The test's: [ci-1](bugs/ci-1.md) | 153 in 20 minutes under the race detector, and 20 with the delayed writes that showed the race |
| `TestRealPacketsAreMendedAndAnOutageIsTold` | The product's: [ci-2](bugs/ci-2.md) | 3,200, with 20 copies on two cores. Before the fix 7 of about 3,100 failed there |
| `TestFilesOfTheLastReleaseAreNotPaidAgain` | The test's: [ci-3](bugs/ci-3.md) | 51 in 20 minutes, and 10 on nearly idle cores. With a file of 100 lines it fails, since its fault comes too late |
| `TestAnOldBackupDoesNotReplaceWhatOnlyTheNodeHolds` | Its message, "cannot read its copy", came from a check that the refused code had and e0dc65d7 lacks. Why that read failed was not traced | 125 in 20 minutes |
| `TestEveryStorageCallFailsInTurn`, under load lastingly on one voter | **Not found** then. It may be [ci-7](bugs/ci-7.md) | 10 in 20 minutes |
| The lab under the race detector | **Not found.** Its report was not at hand | 6 |
| The checker's seeds 213, 38525034146 and 106241140806 (inventory-16) | Likely starvation. They now pass under the present limits, with the checker stalled for 9 to 16 s | 1 each. The first upgraded from 9981875a |
| `examples/settlement` (inventory-21) | **Not found** | 55 in 10 minutes |

Of the rest of inventory-21, the learner that took a snapshot fits [heralds-1](bugs/heralds-1.md), which is fixed. The silent connection and the slow dial were not traced.

## Full runs

| commit | outcome | cause |
|---|---|---|
| e0dc65d7 | Passed in 794 s | |
| e0dc65d7 | Failed | [ci-3](bugs/ci-3.md) |
| 62022232 | Failed in 1,809 s, beside eight other jobs and at a load of up to 510 on 32 cores | Two client tests booked a reference's text twice, which version 5 refuses; they now run under version 4. Three tests of the command met a bug in the fix of liars-8 (mended in c0769b3e). A successor's test met the fourth way of [masons-3](bugs/masons-3.md). `TestALearnerStaysStaleUntilASnapshotIsProvedToContinueItsLog`, and eleven tests under the race detector, ran out of time or lost connections, with no race reported. Starvation is their likely cause, and not a proved one |
| 7b115527 | Failed in about 23 minutes, on a quieter host | `TestLearnersThatIgnoreSignaturesFailALie` alone: since a node has one index, its planted fault no longer showed a forged certificate ([changed tests](second-bug-round.md#fault-tests-that-changed)). The tests that had run out of time passed |
| 8cfc4887 | Failed | `TestADiskIsKeptWhileItsNodeDoesNotSeeTheArchive`, which is new, moved the archive under running voters. By reading, a write that was under way made its folder again on the bare mount point, and `release` then kept that disk, as it should. The test now stops the voters for the move, with the same assertions, and passed 40 of 40 runs. |
| 48a8dd1d | Passed in 1,254 s, and landed | |
| 0291d155 | Failed in 1,585 s, at a load of up to 310 | Three findings of the linter. A test of the client panicked, since a fix had given `headway.judge` a network call; that call has moved out. A planted bug no longer fitted its source. No test ran out of time |
| c2d3cd07 | Failed in 1,448 s | The expected failure of proxy-1 alone. Its listener lacked a field that the orderly stop had added, so it did not show its bug |
| e3252580 | Passed in 1,386 s | |
| bb36b006 | Passed in 1,460 s, and landed | |
| fdaade0e | Failed in 1,855 s, at a load of up to 270 | Two regressions: a successor demanded a needless give-up, and a test's operator looked for words that the status lacked. Two tests of credentials and retired voters no longer met their cases, and a new test ran a hook on a timer's goroutine. The linter had been cleaned out of the build cache. Under the race detector a learner of `TestFollowsEveryVoterBeingReplaced` confirmed nothing for 5 s, 555 entries after its start. **That cause was not found,** and 60 such starts passed. So did 8 whole runs later, and 31 starts beside 40 busy loops on three cores. Their first reads took 0.4 s at most, at index 63 or less, so the start that failed was likely far slower than these |
| d928c794 | Failed | `FuzzAnOwnerIsANameThatACredentialCanHave` took every credential's name for an owner's, and one may now have a `+`. In `TestEveryVoterIsReplacedUnderLoad` a learner lost its feed for good, as it did in 1 of 95 repeats. By the logs, a voter that is retired by notice lacks the handover, and does not pass it on ([feeds-1](bugs/feeds-1.md), since fixed) |
| d98b0265 | Failed in 1,465 s | The lane `unnotarised` found a certificate that did not fit its index, likely by [tails-1](bugs/tails-1.md). `TestATailsHeartbeatIsNotBehindWhatWasShownWhileItWaited` ended in 0.18 s, so its tail had not waited. It started at the last entry, which may be a late state hash. It now starts at a payment, with the same assertion |
| 40ff5f44 | Failed in 1,450 s, and was refused | [ci-4](bugs/ci-4.md) |
| 40ff5f44 to 6339b496, the lane of tests alone, five times, at a load of 150 to 370 | One passed | [ci-5](bugs/ci-5.md), [last-alarm-1](bugs/last-alarm-1.md) and four tests of [ci-6](bugs/ci-6.md) |
| aab48303, the lanes of races, open bugs and disk faults, at a load of about 300 | Failed | The last test of ci-6 |
| 250cf4db, at a load of up to 340, and stopped before its checker | Failed | That test again, which was not yet mended. Under the race detector `TestDeafStreamsHoldUpNoReceipt` got a refusal from a voter that could not order commands, while the voters raised alarms that they did not hear each other. Starvation is the likely cause, and not a proved one. **Nothing was changed for it** |
| 755a68b5 | Passed in 1,458 s. It then failed in 1,473 s, and was refused | [ci-7](bugs/ci-7.md) |
| 755a68b5, the lane of tests alone, on 20 shared cores at a load of over 600 | Failed, and was stopped | One test met a stray `go.work` ([ci-8](bugs/ci-8.md)). Eight others ran out of time or failed, likely from starvation, which was not proved |
| ca06da9d | Passed in 1,583 s, at a load of up to 470 | [ci-8](bugs/ci-8.md) and [ci-9](bugs/ci-9.md) have what was repeated beside it |
| a9926e2a | Passed in 1,419 s | |
| cc340f82 | Stopped after its lane of tests, for a later commit. Nothing had failed | |

## Since the merge
Test clusters now have notaries by default, CI draws no fresh inputs for the fuzzers, and `tools/hunt.sh` loops the cluster tests. 33 tests run [under a simulated clock](simulated-clusters.md).
The default showed two small bugs at once, standbys-1 and stages-1. The hunt's first 23 jobs had five failures, and each was a test that another change had outdated.

| commit | outcome | cause |
|---|---|---|
| 43d5c995, each lane once | Failed | Two findings of linters, a dead link, a test that needed the stream of movements, [the admission window](admission-by-rate.md#a-lane-that-is-swamped), and likely [lenders-1](bugs/lenders-1.md) |
| The lanes of tests and linters, at a load of up to 530 on 32 cores | Failed | Twelve tests were outdated by version 6 or had a dead link. One met [away-1](bugs/away-1.md), a bug of the product. In most others ids expired or voters lacked a quorum, likely from starvation. **Not traced:** `TestAdoptedResultsAreArchivedOnlyOnceTwoSeatsAgree`, whose snapshot two voters may have agreed before they were cut off, and a voter that raised no `snapshot_unjoined` |
| The lanes of races and open bugs, at a load of up to 630 | Failed | No race was reported. Fifteen tests of `client` and `api` got no receipt in time. A cluster now has six processes, so it gets three cores under the detector, and not two |
| The lanes of the checker, the upgrade and the clients, likewise | Failed | The upgrade's final reads ran out of time, with the checker stalled for 37 s. Three more runs of that seed beside a build were stalled for 94 s, and ran out of time in their trap, which was still moving. No limit was changed |
| 1339597b | Failed in 2,444 s, of which the first 790 were on a busy host | One test under the race detector missed its own case: `TestANodeInTouchAnswersEveryReadAndNeverGoesBack` had left a learner unpruned. [Its set-up is mended](fault-tests-of-version-6.md). Every other lane passed: tests in 752 s, disk faults in 691, and the upgrade in 213 |
| cd3ab0ec | Passed in 2,120 s, and landed | |
| 7d4faa47, the lane of tests on 16 cores | Failed in 1,150 s | Three tests, none for a fault of the product: two missed their own case now and then, and one named a column that had become ambiguous. Earlier the hunt had found one of those, two outdated tests, and a learner that refused reads too soon |
| 2218b159 | Passed in 1,881 s. It then failed in 2,383 s, and was refused | [ci-witness-1](bugs/ci-witness-1.md) and [ci-pages-1](bugs/ci-pages-1.md), both faults of the product |
| 317fc84a | Passed in 1,897 s. A second run failed two tests of the operator, and was stopped | [ci-10](bugs/ci-10.md) |
| b9b2d736 | Failed in 1,764 s, and was refused. It had had no full run before | A swap just after a cluster's start found no notary for the seat ([ci-11](bugs/ci-11.md)). Under the race detector `internal/api` ended with no report, likely by a bug of Go ([ci-12](bugs/ci-12.md)) |

After that refusal, models read the cluster tests for steps that hold in only one order of events, and ran them while their nodes were paused at random.
[ci-11](bugs/ci-11.md), [ci-13](bugs/ci-13.md) and [ci-14](bugs/ci-14.md) have what they found, and the tests that they still distrust.
Of the seven whole runs since the merge, three passed. That is far from 19 in 20.
