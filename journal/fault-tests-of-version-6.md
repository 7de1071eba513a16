# The fault tests that version 6 changed

A fault test may be replaced only by one as strict. A model that wrote none of these changes checked them against 8b2565ed, in two ways.
It read the diff behind each change that its author had listed. It then compared every function of the tests, the checker and the simulator at the two commits, and read what differed, to find what nobody had listed.
Those are marked *unlisted*. The lab's load generator and network were left out, since they judge nothing.
The tests of the command line, the lab and the settlement day have [verdicts of their own](testing-approvals-and-cycles.md#changed-tests).

**Holds** means that the replacement is as strict. **Put back** means that it was not, and now is; the model that checked wrote those, and nobody has checked them in turn. **Narrower** means that a decision took something away for good.

| Test | Why it was wrong | Verdict on its replacement |
|---|---|---|
| **Files** | | |
| The model clerk, `TestACarelessClerkPaysEachBillOnce` | Its bills had no references, and it edited files within a batch. Both are now refused. | **Put back.** It had also lost equal bills to one payee, zeros dropped from unpaid bills, and the late commands of such a run. With them, 3,000 stories pass. Without the ledger's rule on zeros, the second story fails. |
| The reader's tests of split cells, stray quotes and cut rows | They demanded the guessing that the total replaces. | **Put back.** About 50 of their files now run under the total that was meant. Three were paid: [reviewed-1](bugs/reviewed-1.md). The cut at every byte is back too. |
| `TestATotalVouchesOnlyForAmounts`, and the row `100,102,12,00` | They demanded a last line end, and the refusal of a row whose other reading has no reference. | **Narrower.** Such a row pays rightly under another reference. The files' page states the limit for a cut. |
| The typist's test, which is new in this version | It excused only a cut inside the last reference. On a fresh seed, a cut and an unquoted comma together moved another cell there. | **Narrower.** It now excuses that too, if the accounts and the amount are right. No seed from 1 to 52 needs the wider excuse. Seed 18 instead found slips that cancel in the total, and the reader was changed for them. |
| About 85 tests of comparisons, waivers, edits within a batch and files of versions 2 and 3; `factors-7.py`, `factors-8.py` | That code is gone, and their files are refused. | Holds. A close and a rival file are tested before each call of a sender, in `TestNoEarlierSenderPaysAfterACloseOrAnotherFile`. |
| `TestAFileThatIsKilledEditedAndDoubledUnderFaultsPaysEachBillOnce` | It edited a file within its batch. | Holds: the same sizes, faults, seed and balances. Any of three last senders may finish, since the double may now pay the bills. |
| The tests of a denied line and a slow clock; `TestAForgottenReferenceIsUnknownThoughItsTextIsUsedAgain`; the releases' files | A slow clock no longer displaces a line, and no file can be sent before the upgrade. | Holds. The next run must now pay. |
| The checker's clerk | As the model clerk. | Holds. The judge only leaves closes out of the payments. |
| **The ledger** | | |
| The tests of batches that are pinned to version 5, and *unlisted,* the random office | Their lines have no references. | **Put back.** Version 6 had no test of turns, of the bound on open lines, of pages of booked lines, or of a restored node amid batches. All four now run under it, and pass. |
| answers-2, scriveners-2-displaced, inventory-30 | Expected failures, now fixed. | Holds. They demand exact codes, and cover more versions and waits. |
| scriveners-2-ahead | It wanted the owner's next try judged. A denial is now a refusal, which a retry must name. | Holds. The harm was a minute's wait, and the retry 1 ms later must be booked. A name with no key left, which only version 5's test had, is **put back**. |
| *Unlisted:* K15, `TestAReferenceIsRememberedForNinetyDaysAtAnyRate` | It lowered the bound on all references. They now move to disk, so it lowers the bound on those in memory. | Holds as a test of that move. It does not end K15, which keeps its row and has a new expected failure. |
| porters-9, `TestAProgramsPostOfALostOlderHoldPaysNoOtherHold` | Version 6 ends no hold by its index. | Holds. Raw posts by index are tried after the upgrade, and must pay nothing. |
| `TestNoReleaseStartsANewCluster` | A release stopped at an unknown field before it saw the version. | **Put back.** With that excuse it would have passed without the version that it guards. It now removes the field, and demands the version's refusal. |
| **Reads** | | |
| porters-7, `TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll` | The bug was memory that grew with the backlog. The test's 3,000 movements are about 10 MB, so it also fails a stream with a fixed budget of 24 MB. **The original still fails.** | Tightened. Of 60,000 movements, 8b2565ed reads all and the stream 15,344. The bound was half of them, and is now twice the budget, 23,130. No test demands that a backlog under the budget is read in parts. |
| readers-4, `TestAStreamGivesEachNodeATurnHoweverLongItsCallerTook` | The poller is gone. | Holds. The stream runs in the tail's loop, whose test has the same case. |
| liars-3, `TestOneNodesWordThatAnEntryIsOwedEndsNoStream` | No code reads that claim now. | **Put back.** It had no replacement, and also tested a node that always owes. `TestANodeIsLeftOnlyWhileItGoesOnOwingEntries` has both cases. |
| `TestAClientReadsOnlyItsOwn`, the checker's `privacy` | A payee may read the entry that paid it. | Holds. A third client is refused all, and a new test compares each entry that the payee can read with its history. |
| The margin after two silences, a backup's pace, the horizon's limit, the full intake, the full id window | The merge had loosened them. | Holds. They are 8b2565ed's again. |
| **Voters** | | |
| inventory-38, `TestTwoClocksThatAreWrongAtAStartDoNotMoveLogTime` | It read the certificates' time. Entries are now dated by running time. | Holds: the same fault, and it checks dates and holds. |
| `TestASessionWhoseLogMovesToASnapshotGoesOnAndAsksForTheIDs` | A voter with no state does not vote, so no log jumps under a core. | Holds. Four tests cover the new rule. |
| `TestAWideGapIsFetchedFromSeveralSources`, three tests of the fetcher | Quicker sources now take more. | Holds: the same assertions, in simulated time. |
| `TestALeaderThatKeepsPausingBrieflyKeepsTheLead` | Under rules 6 a faltering leader hands over, by design. | **Reversed under rules 6,** and unchanged before them. The new test demands exactly one handover, no hedge, and a bound on latency. |
| *Unlisted:* `TestANoisyHostIsNotTakenForOverload` | It was not wrong. It moved to the new window's model, whose hosts stand still for a fifth of the time, not two thirds. | **Put back** beside the new case. It passes. |
| The other tests of admission | The window is new. | Holds: the same bounds. The model's window is 24 MiB and a voter's 12, so its case of a million commands a second says nothing about a voter. |
| **Notaries and keys** | | |
| inventory-28, castellans-5, weavers-4, refused-7 | Expected failures, now fixed. | Holds, with more cases or assertions. |
| wardens-1, and six tests that revoke with a seat away | They demanded exit 0 of a revocation that a seat lacks. | Holds. They demand exit 3, and all later checks stand. |
| K22, stolen-keys-1, masons-2 | They are stated limits now. | **Narrower.** The first two test the limit's edge. `tally archive move` has its own test of a power cut. |
| Test clusters have notaries by default | Real ones must. | Holds where it was read. No test that had notaries lost them, and those of resumes and successors run without, as before. A dozen of the others, whose case a notary might hide, were read. The disk-fault drill now runs only with notaries. |
| **Storage** | | |
| The tests that lose packs and roots | The archive now keeps the hashes apart, so losing a pack lost no hash. | Holds. They lose those too, with the same assertions. |
| inventory-36, inventory-37, castellans-4 | Expected failures, now fixed. | Holds. With the archive's roots and a node's both gone, saving still waits for a give-up. |
| `TestNoToolTakesABareMountPointForAVotersDisk`, the tests of a last copy | One demanded the bug, and the others' archives had no label. | Holds. They demand refusals. |
| **The checker** | | |
| Its operator, who now also resumes for a notary that was away | Such a notary asks both other seats, and a resume is the way out. | Holds, narrowly. It acts only while the schedule keeps a seat away or has destroyed its data. It takes the voter's word that the lease has ended, which its comment denied. `TestANotaryWhoseProcessRestartsAsksNobody` checks that instead. |
| Its seed without notaries, now on loopback | `tally init` refuses such a cluster elsewhere. | **Narrower.** Voters without notaries meet lost packets only in a schedule that upgrades. |
| `fitsIndex` | A learner that is cut off must answer under [a later certificate](a-later-certificate.md). | Holds. It has all of 8b2565ed's conditions, and two more. |
| The rolling upgrade, now a phase of its own | Its one minute had to hold the rig's own pauses, and now the notaries' restarts too. | Holds. Each restart and each spell has a minute, under more faults and fewer excuses. The whole roll has no limit. |
| **CI** | | |
| `TestANodeInTouchAnswersEveryReadAndNeverGoesBack` | It pruned only the voters, so its late learner could copy the whole log from the first learner, and take no snapshot. | Holds, by a second model's reading. It prunes that learner too, with the same assertions. |
| The fuzzers, on fresh inputs | A gate must draw no new inputs. | **Narrower** in CI, which replays the corpus. The hunt draws fresh ones. |
| The conformance suite's retries and expired ids | A retry names its refusal, and an id expires only by all three voters. | Holds. No release had this suite. |

## The faster main path

A model that wrote none of these changes read every test, oracle and planted bug that they altered, from cd3ab0ec on. [Another](testing-approvals-and-cycles.md) read those of the ledger, the client and the commands. Here **put back** was done by the change's author, and read again by that model.

| Test | Why it was wrong | Verdict on its replacement |
|---|---|---|
| **Tickets and named batches** | | |
| The three tests of a refused leader | Under rules 6 a batch no longer moves the notary's record, so their leader was not refused. | **Put back.** They met only a refusal at a start. The old body, in which a running voter is refused, now runs too, under the earlier rules. |
| `TestAVoterThatGoesBackByOneBatchIsRefused` | It holds only before rules 6, and still runs there. | **Put back.** Its twin looked only at a leader's proposals. `TestASecondLifeOfAFollowerPassesNoBatchForItsFirsts` has the follower's batch. |
| `TestALeaderThatGoesBackSendsAndJournalsNothingNew` | A batch with a name may leave, as another branch. | Holds. It is unchanged before rules 6. Under them no proposal leaves and nothing is journaled, and other tests demand that such a batch gets no place and no receipt. |
| `TestAVoterWhoseNotaryHangsSendsItsClientsElsewhere` | That voter's batches no longer wait. | Holds. It is unchanged before rules 6. Its twin demands that the commands are placed, and that the voter refuses more after 2 s. |
| `TestANotaryCostsAtMostTwoOfItsCallsAtEachStage` | Calls overlap. | Holds: exactly one call. Its ticket takes no time, and nothing bounds the cost before rules 6 any more. |
| `TestAStarvedVoterCostsNoMoreThanADeadOne` | It was skipped. Its 37 ms date from when a proposal waited for nothing. | **Narrower.** That bound holds only with a ticket that takes no time. With one of 1 ms the slowest region takes up to 37.7 ms, and the bound is 38. |
| The simulator's roll call | It took a voter that had gone back to before its permit for current: [sim-veto](bugs/sim-veto.md). | Holds. It excuses only a veto, and only for a chain that this very voter signed and then forgot. No check of the history changed. |
| The simulator's notarised seeds, and the planted bugs | They follow the code. | Holds. Tickets are lost and reordered, a quarter of the seeds switch rules midway, and a second proposal for a slot now fails. No planted bug was dropped. |
| `TestCutsFollowWhatWritesLoseAndNotWhatTheyTake` | It demanded that the best write is never forgotten, which was the bug. | Holds: the same cuts, with the best write repeated. |
| **Takeovers** | | |
| `TestOfTwoJournalsThatDifferOneLosesAndItIsNeverCertified` | A leader's undecided vote can now stand beside a joint one, and either may have been certified. | **Narrower.** For that pair a successor refuses and the operator must choose, as [its page](../docs/successor.md) says. The test demands that neither vote is dropped unasked. |
| The takeover's three tests of time | Their bounds were for three or four trips. | Holds. All are tighter, and one that was skipped runs again. |
| `TestAFullCommitQueueHoldsTheCoreUntilApplyingGoesOnOrFails` | The limit is an argument now. | Holds. It also demands that the queue gets that far. |
| Two new tests of a voter's return | They passed without their fixes. | Holds. One pauses half as often, for longer in all. The other restarts its voter, and no longer slows its notary. The bounds are the same. |
| **Learners** | | |
| Four tests of polling, and half of `TestFullNodesPassOnAnEntryWhoseAttachmentIsLost` | That code is gone. | Holds. The mesh has its own tests of liars, retired keys and pruned entries. |
| `TestFarBehindNodeTriesASnapshotOnceAndThenCopies` | It copied by polling. | **Put back.** Nothing demanded the copying after a failed snapshot. The mesh's test of the same case does. |
| `TestALearnerThatKnowsTheHandoversTakesNothingFromRetiredKeys` | Its forged block was too small to go unchecked. | Holds, with one more case: [sealed-1](bugs/sealed-1.md). |
| `TestAFalseTailIsNeverTakenAndStopsNobody` | Its one false tail might never be used. | Holds. It spoils every tail until one is refused, and still demands that refusal and the whole log. Its log is a third as long. |
| The feed's simulated learner | It models processor time and exact ranges. | Holds. No bound or seed of an earlier test changed. |
| `TestLearnersThatIgnoreSignaturesFailALie` | The calls at which it plants its bug were renamed. | Holds: the same bug, and the same assertion. |
| **Others** | | |
| `TestAResumeNamesTheSuccessorWhileRestoredNotariesHoldBackAVotersFirstWrite` | It awaited an alarm that needs a's and c's signatures on the learner's last certificate, which b sometimes signed. | Holds: the same losses and assertions. When b has signed it, that alarm does not come while b is silent, and no test has that case now. |
| `TestAnEntryWhoseAttachmentIsLostIsKeptBeforeTheSwitchToo`, and the test of an owner's export | One finished the upgrade before its voters voted again. The other's column had become ambiguous. | Holds. No assertion changed. |
| The checker's operator | It gave no resume where the runbook asks for one: [checker-resume](bugs/checker-resume.md). | Holds, by a second model's reading, since the first wrote it. It counts only a voter that is unproven, and a plain resume has all its earlier conditions. |

## Gaps and lasting runs

Another model, which wrote none of these either, read every change to a test, the checker and the simulator since 2218b159.

| Test | Why it was wrong | Verdict on its replacement |
|---|---|---|
| `TestAJournalLeadsToAllThatItsVoterSigned` | A journal with a gap cannot lead past it alone. | Holds with no gap: the same seeds and demand, and it fails if a journal yields only its last tail. **Narrower** with one: the votes past it are demanded from the gap's end on. A journal that understates those fails `TestPromisesHoldWhileVotersVoteAheadOfTheirLogs`. |
| `TestAnAuditFindsAFalseSearch` | It wanted the repeat refused, by a spent row that runs no longer leave. | **Narrower.** A false search that no voter stops now books its repeat, and only the audit shows it. The references' page says so. |
| K15, `TestAnHonestOwnerMeetsNoWallOfDatedReferences` | An expected failure, now fixed. | Holds. The original passes unchanged. `TestNoBoundRefusesAReferenceAndNoAgeBooksItAgain` has more references under the same bounds, but no cluster; the checker's schedules with runs have that. |
| `TestRandomSearchesNeverBookTwice`, and five other tests of forgetting | The ledger forgets only under `dated=0`, which they now set. | Holds. No assertion changed, and eight seeds were added. |
| `TestAForgottenReferenceIsUnknownThoughItsTextIsUsedAgain` | A flood no longer makes the ledger forget the text. | Holds. It demands the exact refusal of that text, `too_old` of one that version 4 forgot, and the same balance. |
| `TestAnAlarmComesBeforeAnOwnersReferencesAreRefused` | Version 6 refuses no dated reference. | Holds: the same case under version 5, and a new one for undated references. |
| The checker's bounds, model and recorded listings | They had version 6 forget by default. | Holds, and the judge now also forbids a text twice under any dates. Only schedules that upgrade still meet spent texts, since only earlier versions make them. |
| *Unlisted:* `TestAFirstComparisonFindsNoBacklogOfNotes` | The index that it looked into is gone. | **Narrower,** for speed alone: a comparison may wait for a stretch of 32,768 payments, and not 64. Its replacement also checks each answer against a model. |
| *Unlisted:* the simulator's faults and commits; the tests of cut pages, attestations, salvage and weak hosts | Shared with new tests, or a call changed. | Holds. No limit, seed or assertion changed. |
| The checker's trap `rot` | It could damage a spare copy of a resent command, which nothing mends ([ci-rot-1](bugs/ci-rot-1.md)). | Holds. It draws another entry, with the same demand, and still catches the planted bug that counts a voter's cache. |

## Hosts that stall

A further model read every change to a test since 317fc84a. It wrote only the last row's, and did not read the earlier sections' changes again.
Where a verdict names no planted bug, it rests on reading alone.

| Test | Why it was wrong | Verdict on its replacement |
|---|---|---|
| `TestAResumeNamesTheSuccessorWhileRestoredNotariesHoldBackAVotersFirstWrite` | It demanded an alarm that comes in only one order of events: [ci-10](bugs/ci-10.md). | Holds together with the next. It forces that order, with the same assertions. Alone it caught [away-1](bugs/away-1.md), planted again, in 1 run of 3. The alarm that the other order lacks is now the expected failure `ci-10`. |
| `TestAResumeNamesTheSuccessorThoughTwoRestoredVotersAreSilentFromTheStart` | It keeps the other order. Its first version did not bring that order about, and was sent back. | Holds. The model that checked proposed its order. It caught away-1 in 3 runs of 3. |
| `TestAReplacedNotaryThatHasHeardOfItStopsItsOwnVoter`, `TestAReplacedNotaryStopsItsOwnVoterByTheirLinkAlone` | They demanded that a voter finds its loss in a certificate that it may not have signed. | **Narrower** in a run in which neither voter signed its notary's last handover, as in 1 of 3 that were traced. That run demands only that nothing is saved, which the notary's lease ensures by itself. Other runs are unchanged, and the second test caught [doubters-1](bugs/doubters-1.md), planted again, in 3 of 3. |
| `TestTheLogSaysWhoAskedForASwap` | It killed a voter before the log listed its notary, and for a while named that notary itself. | Holds: it is as it was. The next row removed the cause. |
| Every test cluster's start | It ended before the log listed the notaries and learners. | Holds. No assertion changed, but tests no longer meet a fault in that first second by chance. |
| Three refusals in `resume_test.go` | A timeout of seconds could end before any node had answered. | Holds. They ask again only after the exit code for no answer, and demand the same code and text. |
| `TestWithNotariesAPowerCutNeedsNoOperator`, and the random accidents' wait for health | They failed on alarms that any busy host raises. | **Narrower,** for speed alone: `commands_slow` and `voter_slow_disk_*` are excused, and the first test waits for health and does not demand it at once. |
| `TestAWipedVoterWithNoNotaryInItsSettingsIsNotReadmittedWithoutOne` | It took the first epoch from a voter that might lag. | Holds. Any later epoch still fails it. |
| `TestVotersThatRefuseWithoutCuttingTheirCreditGetFewCopies` | It counted the answers to a detour's hashes as copies. | Holds: the same bound on copies. It does not bound those hashes. |
| Four tests of the keeper's searches | A busy host exceeded the search's patience of 10 or 50 ms. | Holds: the same assertions, in simulated time. |
| `TestNoCommandOvertakesOneWhoseSearchExpiresInAStall` | Only a pause of 6 ms ordered its two submits. | Holds. One goroutine hands over both. |
| `TestSlowCommandsNameTheirStage` | A stall of the host can rightly be the largest stage. | **Narrower.** It asks again while the alarm is absent or blames the processors. It must still name the disk's stage in the end. |
| `TestAChangeThatCannotBeginIsNotLoggedAndIsTakenBack` | A wait of a second could name a slow voter first: [ci-11](bugs/ci-11.md). | Holds: the same timeout, code and text. It asks again after any other failure, and a status that passes fails it. |
| The keeper's test of lost runs, at its `status --wait` | The same, by reading. | Holds, for the same reason. |
| The lab's `replace` | `tally replace` can now refuse a spare that lacks cores. | Holds. The event fails if every spare is refused. |
| The checker's "finding a reference" | For a search with no date it [forbade the true answer](soak-of-version-6.md#a-violation-that-was-the-judges). | Holds, by a second model's reading. It now demands the booking's entry. |
