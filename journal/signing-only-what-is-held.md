# A voter signs only what it holds, and one undecided value in a slot

## Problem
Two changes for speed cost a successor saved entries. [The bridge](voting-over-a-gap.md) let a voter sign past entries that it lacked, and [the takeover in two trips](a-takeover-in-two-trips.md) let two values of one slot be signed undecided.
Model testers of 02f908de traced eight more bugs to the gap, in the successor, the keys, `status --wait`, `release` and `restore`. Each of those had assumed that a voter which votes holds the log.

## The bridge
| option | verdict |
|---|---|
| Mend each bug, and keep the bridge | No. A successor cannot keep what lies past a gap, since those results depend on the missing entries. |
| **No voter asks for, sends or takes one** | Chosen. |

A healthy cluster pays nothing. If a voter fails while another is far behind, the log stands for the copy. A model measured that with a prototype, on two shared cores, in one run each, with c 150 MB behind:

| seconds until | with the bridge | without |
|---|---|---|
| a receipt, on a fast link | 2.2 | 4.7 |
| `tally transfer` returns, on a fast link | 2.4 | 5.1 |
| a receipt, at 10 MB/s | 2.6 | 14.2 |
| `tally transfer` returns, at 10 MB/s | 15.9 | 14.2 |

The old check that a journal leads to all that its voter signed failed in 4 of 40 runs that left voters behind, and passed 240 of 240 without the bridge.

## Journals that have a bridge
| option | verdict |
|---|---|
| Cross it again at the start, as the prototype did | No. The voter would go on signing past its gap, and the commit queue would keep all its cases for that. |
| Pass over the later records | No. They may be the only copy of certified entries. |
| **Stay behind the gap, and keep the records** | Chosen. Once the feed has filled the gap, the later votes are an ordinary journal. |

Such a voter differs from a lagging one in three ways. It collects no garbage, since no slot names its later batches yet. It repeats the certificate at the gap's end, which the gap's signer may lack.
And it reports the journal's last certificate, and not its log's. Our first design reported the log's. But its disk claims the later slots, which silences a witness, so two restored peers could have gone on from before them.

A peer of 02f908de that asks for a bridge gets no answer, and copies the log. Two such peers may still bridge each other until one is upgraded. They see a gap in an upgraded voter's status as they did before, and so give no second voter one.

The simulator makes such journals by rewriting a disk: each block that the feed had brought becomes a bridge. A real cluster of 02f908de is pinned in `internal/ops/successor/testdata`. It was made with a state machine that hung in the gap.

## The joint proposal
No rule in `found` can choose between a stale leader's vote and a follower's joint vote. They fit a history in which the leader and the third voter decided the first, and one in which the followers certified the second.
So the joint proposal stays, and only the vote for it goes. The followers still know the decision after two trips, and its certificate takes a third. A new voter signs a subset of what an old one does, so they can mix.

In simulated milliseconds, as medians of 20 kills of the leader:

| a sync and a call take | longest gap: before, after | slowest command: before, after |
|---|---|---|
| 0.4 | 38, 52 | 64, 73 |
| 2.3 | 25, 40 | 68, 79 |

## Tests that changed
- `TestATakeoverTakesTwoTripsAndChoosesTheSeatNearestTheAbsentOne` is `TestATakeoverTakesThreeTripsAndChoosesTheSeatNearestTheAbsentOne`, and allows the third trip. `TestFaultsOfTheLeaderAreBrief` allows a command 80 ms, and not 70.
- These tested the bridge, and are gone: `TestAVoterThatIsFarBehindCarriesTheLogBeforeItHasCopiedIt`, `TestAVoterCrossesNoBridgeWhileTheOtherTwoCarryTheLog`, `TestNoBridgeIsAskedForBeforeRules6`, `TestAnIDFromAGapIsNotLoggedAgain`,
  `TestAVoterWithAGapAndNoRoomStopsVotingAndStillShowsItsCertificates`, `TestTwoVotersAreNeverGivenAGapAtOnce`, `TestAVoterThatHasLostDataHoldsTheLogBeforeItIsReadmitted` and `TestAWindowListsTheIDsOfARangeAsTheyWereAdded`.

| was | is |
|---|---|
| `TestAVoterThatHasMissedMessagesAndAppliesNothingCarriesTheLog` | `TestAVoterThatHasMissedMessagesCarriesTheLogOnlyOnceItHasCaughtUp` |
| `TestAGapSurvivesARestartAndTheLossOfThePeerThatBridgedIt` | `TestVotesPastAGapOutliveThePeerThatSignedThemToo` |
| `TestPromisesHoldWhileVotersVoteAheadOfTheirLogs` | `TestAJournalLeadsToAllThatItsVoterSignedWhileVotersAreLeftBehind` and `TestPromisesHoldOnJournalsThatHaveBridges` |
| `TestVotesPastAGapAreKeptOnceAnotherNodeFillsIt` | `TestASuccessorKeepsVotesPastAGapThatAnySourceFills` and `TestFoundNamesAllThatAVoterHasSignedPastAGap` |

## Leads that were only read
- **A successor's order starts with `claimed` unset.** It matters only for a batch that was sealed with no catalog in view. A successor's voters start their cores on the whole inherited state, and a core takes no step once its state is gone, so no such batch is submitted. One would be refused as `too_old`, and not paid.
- **A lost voter's key can be listed before it has the log,** if it has heard only a lagging peer. Both signers of that readmission now hold the whole log, so every entry still has two copies then.
- **One balance after a series of successors differed from a tester's record.** That run kept no list of payments, most of its successors came from a learner alone, which voids later receipts, and two runs that compared every receipt found nothing. Nothing is left to examine.
  The two silent losses that we know of in a founding are [an archive that was not read](bugs/archive-unread-at-founding.md) and [a survivor's snapshot](bugs/votes-past-a-gap-dropped.md), and either could explain it.
