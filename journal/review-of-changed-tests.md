# Review of the tests that changed from bb36b006 to 211efd00

A model that wrote none of them read the diff of every changed or deleted test, with the simulator's, the checker's and the lab's rigs. It ran nothing.

## Milder

| test | change | verdict |
|---|---|---|
| `TestOfTwoCopiesOfTheFolderThatIssueANameAtOnceOneSucceeds` | A run that says the log could not be asked is not counted, whatever its exit code. | Milder than when it was added: both copies may issue the name. |
| `forks-8.py`, now `TestTwoWholeVotersGoOnAfterTheLossOfARegionAndOfANotary` | The operator adds `--notary b=ADDRESS`. The command that had to work must now refuse. | A new step. |
| `TestAClientTakesNoReplacedKeyForANode` | It refreshes the client until the old key is refused. | Milder: the time before a refresh is no longer tested. |
| `TestAFileThatIsKilledEditedAndDoubledUnderFaultsPaysEachBillOnce` | Amounts are quoted. | The workload changed to pass. Faults, seed and checks did not. |
| `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart`, `TestQuotesKeepAReferenceThatLooksChanged` | Four files that must be accepted got four-digit accounts. | Milder on what is accepted. New cases are stricter on what is refused. |
| `TestANotaryCostsAtMostTwoOfItsCalls` | Its limits rose from 1 and 4 ms to 9 and 16. | Milder, but no fault test. It is a fix's declared cost, and P8 needs measuring again. |

## Accepted

| test | change | verdict |
|---|---|---|
| The simulator's `settled` and `doomed` | A candidate that has gone back, or a misplaced notary, holds back the next loss. | Narrower, but that is "one loss at a time". |
| Its images, `said.go`, and two tails of one chain | Any image may return, and two tails always fail. | Stricter |
| The operators of the simulator, checker, lab and `TestNoAccidentLosesAReceipt` | They resume only beside a second seat in doubt, or for a named cause. | Stricter, apart from the next row |
| `TestAVoterWhoseNotaryIsLostStartsTheLogOnlyOnItsMark`, `TestALostNotaryAndAnotherVotersPowerCut`, `needsOperator` | Four waits must now go on. A region's power cut beside a lost notary may wait, even with a watched mark. | The old rule forked. Sound while `forks-13` stays a known issue. |
| `TestAnOutgoingVotersDiskIsKeptUntilTheArchiveHasItsBytes` | It waits for the newcomer's first check before it spoils the pack. | Same checks. The cause was not reproduced, so a false "may go" in that first second is not ruled out. |
| `TestLogTimeInTheFutureRaisesAnAlarmUntilItComes`, `refusedLeader`, `TestASuccessorBooksNoIDThatWasCalledExpired` | A fix made the old setup unreachable. | As strict |
| Expected failures `factors-7`, `inventory-30`, `inventory-38` | Each moved to the case that is left. | Their rows say so. |
| `split_test.go`, `ledger/limits_test.go` | Demands for a leak, or to pay a doubtful row, are gone. | Right |
| The checker's model of the ledger | It follows version 5's new refusals. | As strict |
| All others | New cases, restored checks, new signatures | As strict or stricter |

## inventory-54 to 75

| ids | as strict as at 9981875a? |
|---|---|
| 60, 63, 69, 74 | Yes, by the diffs and the inventory's account |
| 65, 75 | By their journal pages. The two named skips are gone. |
| 57, 58, 59 | They stand as expected failures. third-3 was not run again. |
| 54, 56 | No. They rest on limits. |
| 64, 70, 73 | Partly. The checker's operator keeps a narrower `resume --notary`, and the simulator still sets some images' clocks right. |
| 66, 67, 68, 72 | No, as their authors say: `Fill` takes some `ErrFull`, CI runs less at once, learners may send twice the requests, and drills under rules 1 read unproved answers. |
| 55, 61, 62, 71 | Not checked. No journal page names these ids. |

## Rows that left the known issues

| row | verdict |
|---|---|
| `forks-8` | There is a way on now, but it is a new step. |
| `inventory-30-full` | It became an alarm. The refusal after 33 million references remains. |
| `listed-1` | Shown to be gone only for a client that has refreshed. |
| `remitters-3` | Gone, at the price of refusing some honest rows. |
| The others | Each has a test of its fix, in the diff or named in the journal. |

## Not read

The product's fixes, most new test files, the checker's new traps, CI's settings, and the tests as they stood at 9981875a.

## Since then

The test of two copies counts every issue again, and forks-8 and listed-1 are known issues again, with their old expected failures.

Another model, which did not write it, reviewed c2a0d9bc's change to `TestATailsHeartbeatIsNotBehindWhatWasShownWhileItWaited`. **The old test was wrong, and the new one is as strict.**
With one of the voters' own entries put at the log's end, the old start failed 5 of 5 runs in under 0.2 s, as it had in CI: the tail rightly gave that entry at once. The new start passed all 5.
With the fix of [jurors-3](bugs/jurors-3.md) taken out, the new test failed 10 of 10 runs.

## From 40ff5f44 on, and two older changes

A model that wrote none of them read every change to an existing test, the simulator and the checker, up to 73a866de. It ran only what a row says.

| test | change | verdict |
|---|---|---|
| The simulator's `settled` (903500eb) | A revert that took a requested key holds back another seat's loss until that seat's key changes. | **Narrower, after a failing seed, but the old demand was wrong.** In a replay of 2100002164, c lost data and was never readmitted before b did, and the promise is that the next loss may follow a readmission. The condition held back nothing in 1,000 other seeds. Note that c passed for a voting voter meanwhile. |
| `FuzzAnOwnerIsANameThatACredentialCanHave` (c255ccbc) | A name with a `+` is no owner, and every credential's owner must be one. | As strict: it still demands one answer for every name. 238,000 inputs passed. |
| `TestARotationWaitsForANodeThatCannotWriteItsRenewal` | Its voter is killed at the end. | Same assertions. The clean-up had demanded exit code 0 where a failure is right. |
| `TestASuccessorVotesThoughAnOldGapWasGivenUpLately` | It waits for a finished seal, and gives up whole packs, as the command demands. | It no longer notices a missing dated seal. The new `TestTheFirstSealAfterAGapBearsTheEarliestCertificate` does: it failed with that branch switched off. As strict together. |
| The successor's `hole_test.go` | No sleep before the first command | Stricter |
| `spoil`, `rotBehindAPayment`, `TestASuccessorKeepsVotesThatWereSetAside` | Every copy is damaged, and in the last two an entry follows the damage on the learner. | Same assertions, and the fault can no longer miss. The damaged entry is now never the learner's last. |
| `TestALearnerWhoseLastAttestationEndsInsideABlockStillGivesItsLog`, `attestInsideABlock` | A read that waits comes first, and all missing blocks are joined. | As strict. The old test needed the bug tails-1. |
| `TestAStatementSavesNoneOfANodesWord` | It asks again until the lie can be told. | As strict: only a statement that was lied to counts. |
| `TestLearnersThatIgnoreSignaturesFailALie` | It follows a rename, and fails if its bug cannot be planted. | Stricter |
| The checker's model of the ledger | It keeps a refusal after `invalid` too. | As strict. It does not model denials by revocation, and did not before. |
| The expected failures of inventory-36 and 37 | They moved with a fix, and back when that was taken out. | Unchanged |
| `weighers-2.py` | Deleted | Its row is in `TestNoFormOfAnAmountHidesASplitAccount`. |
| `mustStopTwoRevokedVoters`, the registry's test, those of `bulk`, CI's lanes | A shared helper, more cases, one more lane | As strict or stricter |
| The simulator's `demandProgress` ([sim-3](bugs/sim-3.md)) | A stop is excused if a second seat was harmed before a snapshot was found out, and both are lost. | **Milder on progress, after two failing seeds.** Accepted, since a second loss may only follow a readmission, and faults and checks of safety are unchanged. But in replays of both seeds the voter that was found out had forgotten no answer or signature, and in one neither had. The excuse takes the product's word for a loss, and has no time limit, so it would also cover a key that was given up needlessly. The promises now say that any return to a snapshot can count as a loss. |
| The simulator's `keepsKey` ([sim-keys-1](bugs/sim-keys-1.md)) | A next key of another record is judged when it is taken up, and two checks are new. | As strict. With its planted bug, both its test and seed 740089146 were seen to fail. |
| The checker's `neverShrinks` (ea40bda0) | In an upgrade, an index may go back in an answer that the earlier release may have given, for its bug [history-1](bugs/history-1.md). | **Milder, for that release's answers alone.** Accepted: this build's answers are judged against all earlier ones, and no certificate may go back. It is wider than history-1, though. It covers any earlier release, and a node that goes back to one and states less than this build did. |
| The checker's rig, and the helpers of the tests of alarms, audits, reminders and `bulk` | `--no-notaries` for a release that needs it, and shared set-up | Same faults and assertions |
| The client's `liar` (55ea8b03) | It serves until its test ends, not for the time that bounds one wait. | The test was wrong: its only node stopped answering in mid-test, and an honest read then timed out. As strict: the lies and assertions are the same, and each read keeps its own time limit. Read, not run. |
