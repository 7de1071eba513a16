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

## Milder, and still so

| test | what is lost |
|---|---|
| The checker's cuts | A healed cut used to reset the connections half of the time. Now only kills and restarts end them. |
| The checker's upgrade | No voter loses its data or its mark while another runs the old build, as the runbook asks. At 536a348 that was played. Each upgrade and each step back still makes one voter unproven. In a separate trial, under load and with retention, an old and a new voter and learner were each wiped in a mixed cluster, and came back alone. |

Its other changes are stricter: faults come more often, a stop has 10 s and not 20, and `resume` needs witnesses.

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
