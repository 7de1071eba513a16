# ci-11: a seat whose voter died before the log listed its notary

**Found by** CI, which refused b9b2d736. `TestARetiredVoterIsRefusedAndToldSo` killed c as soon as the cluster had started, and `tally replace` then knew of no notary for the seat. [ci-10](ci-10.md) had met the same in another test, and had only named the notary there. A model traced it.

**Cause.** A voter logs its notary up to 100 ms after it first votes, and nobody else knows that address before. With that entry delayed by 2 s the test failed 3 times of 3, with CI's message. The window opens twice: at a cluster's first start, and after each swap.

| option | verdict |
|---|---|
| Name the notary in each test | It mends one test of dozens that replace a voter. |
| Put the notaries into the genesis | It changes a signed format, and leaves the window after a swap. |
| A voter is not ready until its notary is logged | It would change what balancers and probes see, for a window of 100 ms. |
| Whatever gives a voter a notary ends only once the log lists it | **Chosen.** `tally notary replace` and `tally status --wait` did so already. |

**Fix.** `tally replace` now waits for that entry, and so does `testcluster.Start`. With the delay, a second replacement straight after the newcomer's death failed before and passes now. `TestAReplacementEndsOnlyOnceTheLogListsTheNewcomersNotary` fails without the fix.
An operator whose voter dies in the first moment of a new cluster is still refused, and told to add `--notary`.

**Cost.** By the code, a replacement ends up to 100 ms and one commit later. That was not measured.

## What a new cluster does once its nodes are ready

| what | who could race with it | now |
|---|---|---|
| Each voter logs its notary | Tests that replace a dead voter, or ask a dead voter's notary | `Start` waits |
| The roster gets each learner, about a second later | Tests whose restored voters may or may not know a witness | `Start` waits |
| The other nodes apply those entries | Tests that copy a disk at once | `Start` waits |
| Without notaries, the first start's resume takes its last look | It used the admin's folder beside the test, and could meet wiped or restored voters | `Start` waits |
| A key is listed at its first use, and the voters log the archive's place | Tests of credentials, and of successors that need the place | Left. With both 1.5 s late the operator's and the successor's tests pass. No other package was tried so |
| A learner becomes a witness | Tests of a resume that needs one | They call `AwaitWitness` |
| Checkpoints and state hashes | They follow every entry, and never end | Left |

The rules and versions are in the log's first facts, and a log so short has no snapshot.

## The rest of the class

The tests of `internal/ops/operator` and `internal/ops/successor` were read, and then run with a patch that froze each node at random, about a ninth of the time, and made one start or stop in ten late.

| tests | longest freeze | outcome |
|---|---|---|
| All of both packages | 1 s | Passed |
| Twelve of restored or retired voters, four times each | 1.5 s | Passed |
| The operator's | 2 s | One failed, and is left: see below |
| The successor's | 2.5 s | One failed, by a fault of the product |

| test | cause | shown by | change |
|---|---|---|---|
| `TestASuccessorsRotationRevokesOnlyTheLostVotersNotaries` | **The product's.** `rotate-ca finish` looked once for the notaries of lost voters. If a voter was silent just then it revoked none, and waited in vain for them to renew. | A voter paused for 3 s gives the same message without the fix, and passes with it | If there may be such a notary, it waits for that voter for up to half of its time, even with `--force` |
| `TestWithNotariesAPowerCutNeedsNoOperator` | It demanded a status with no alarm, and a sync of 100 ms raises one. | Forcing that alarm | It waits for a status whose only alarms are about speed |
| `TestNoAccidentLosesAReceipt` | It waited for such a status under load, when `commands_slow` may never clear. | Reading only | The same |
| `TestAPowerCutWaitsForTheOperatorAndLosesNothing`, and a case of `TestThreeRestoredHostsAreVetoedByEachKindOfWitness` | A command had 3 or 5 s to hear any node. | Freezing all nodes for that long | They run it again after "no answer" alone, as their neighbours do. So does `TestResumeNamesTheVoterThatIsMissing` |
| `TestAChangeThatCannotBeginIsNotLoggedAndIsTakenBack` | `status --wait` had 1 s, and named a slow voter in place of the notary. | One of two runs at six clusters a core, and freezing all nodes | It runs that again until it names the notary, and still fails if it ever passes |
| `TestAWipedVoterWithNoNotaryInItsSettingsIsNotReadmittedWithoutOne` | It read the first epoch from a voter that may lag. | Reading only | It reads that from the voter that the command waited for |
| `TestAResumeNamesTheSuccessorThoughTwoRestoredVotersAreSilentFromTheStart` | As ci-10 wrote it, it did not force its order. | A model's review | Each of the two first runs alone |

## What can still fail on a host that stalls

- A single read behind a barrier is rightly refused once the log has stood for about 2 s. `TestLearnersOfTheLastReleaseServeThroughARollingUpgrade` makes over a hundred, and failed when the frozen voters' log stood for 3.4 s. To repeat its reads would hide a learner that is fed only now and then.
- Tests in which only a witness stops restored voters need it to speak within the voters' wait, as the product does. None failed here.
