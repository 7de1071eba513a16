# Trying to lose an entry past a gap

A model that wrote none of [the change](signing-only-what-is-held.md) tested it as separate processes, on four busy cores. Its verdicts are model-labelled.
No run lost a receipt, and none forked. It found [one missing step in a procedure](bugs/given-up-packs-block-the-archive.md).

## A voter that has a gap
Each cluster began on 02f908de, where c crossed a real bridge and signed past it with a. A narrow link kept the gap open. Afterwards the tester read each receipt's entry from the nodes, and compared its id. All 1,002 receipts of these nine runs held.

| Then | Outcome |
|---|---|
| c is upgraded, steps back, signs again, and is upgraded with all other nodes. | `status --wait` and `upgrade finish` refuse until the gap is filled. |
| c is upgraded, and a is wiped. Three runs, with a and b on either build. One gap had 84,000 entries. | The log waits for c's copy. Then a is readmitted, and c keeps its key. |
| c is upgraded, and all nodes lose power and their unsynced writes. c loses power again as it copies. | The log goes on once a is back, with no operator. |
| c is upgraded, the power fails, and a returns on a disk from before the gap. | a and b save nothing, even after `tally resume`, until c has given them the later entries. |
| c is upgraded, and the operator tries `release` and `restore --overwrite`. | Both refuse while b is down. The restore works once b has caught up. |
| b is wiped, and c fills its gap with a snapshot. Two runs, with the upgrade before it or just after. | c keeps its key, and the log goes on without b. |

## Successors
In eight runs c had two bridges with a change of membership between them, which was a readmission or a swap. Five had the archive on a mock of S3. Five successors were started, one of them after a single bridge, and they had all 1,094 receipts that were not given up.

| Sources beside c | `found` |
|---|---|
| None, or an archive that ends within a gap | refuses, and its range reaches the last receipt |
| A learner that ends just past the first gap | keeps the votes up to the second gap, and names the rest |
| A learner that ends just past the second gap, or an archive that does | keeps all |
| A learner that is 80,000 entries past the log of c | asks for the documented `--prove` |
| Packs with no seals | refuses and says so, unless a learner fills the gaps |
| A bucket that denies packs, seals or listings | refuses |

## Random faults
In two runs on the new build, a was killed while c was about 200,000 entries behind under load. The log went on after c's copy, and the receipts held.

The recorder of the earlier outside checks passed six runs, with 200 faults, 75,786 receipts and 164,877 answered reads. Its scenarios were `behind` twice, `random`, `takeovers`, `rounds` and `successor`. In two runs each start of a voter drew one of the two builds.
These clusters had the genesis of 02f908de, since the recorder knows only version 6 of the ledger. Two earlier runs on a new genesis failed against its reference ledger, and on no check of the log. The first differences fit version 7's running time, but were not all traced.

## The changed tests
The tester ran the simulator's new tests on the code of 02f908de, and timed both builds there.

| Test | Verdict |
|---|---|
| `TestAJournalLeadsToAllThatItsVoterSigned` | It checks just what it did before the bridge. |
| The same, `WhileVotersAreLeftBehind` | Sound. It fails on 02f908de in 8 of 96 runs. It no longer counts its cases, so it would not notice if its faults ceased to leave a voter behind. |
| `TestOfTwoJournalsThatDifferOneLosesAndItIsNeverCertified` | It is the old form, with no exception, and fails on 02f908de. |
| `TestASuccessorKeepsTheCertifiedOneOfTwoSurvivorsVotes` | It plays 100 seeds where the expected failure searched 400. That is enough, since 02f908de fails at seed 16. |
| `TestAVoterThatIsFarBehindSignsNothingUntilItHasCopiedTheLog` | Sound. It fails on 02f908de, and also requires the log to go on. |
| The takeover's bound, from 55 to 69 ms | Right. The takeover went from 53.3 to 67.6 ms, which is one trip of 14 ms. The slack is no greater. |
| `TestFaultsOfTheLeaderAreBrief`, from 70 to 80 ms | Right. The slowest command went from 63.4 to 72.6 ms, so the slack grew by under 1 ms. The gap went from 23 to 37 ms, under an unchanged bound of 45. |
| The removed tests of the bridge (only read) | They tested making or crossing a bridge, which is gone. Resends from a gap, restarts, and the loss of the bridge's sender are still tested, on rewritten or pinned journals. |
| The tests of a voter that has missed messages, and of a successor past a gap (only read) | As strict as the old ones. The successor's now compares the inherited root too. |

`docs/promises.md` has both stronger promises back, and no page was weakened in place of these fixes.

## Leads with no time
- The recorder needs a reference ledger of version 7. Until then no record judges that ledger under faults.
- With mixed builds, the `takeovers` run once stood for 6.3 s with at most one voter harmed. The cores were overloaded, and the cause was not traced.
- `tally audit` calls an archive sound while given-up packs keep its successor from archiving. It only counts them as unsealed, though the alarm advises an audit to find them.
- A damaged journal that has a bridge, and a thin learner as the only source of a gap, were not tried.
- No run made a lagging voter gain only slowly on a growing log, so the rule that it keeps its sources was only read.
