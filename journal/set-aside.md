# The work that was set aside

Commit f68490b8 holds work that followed e0dc65d7 and was never released, since CI refused it three times, each for other tests. The next commit, 7147533d, put the tree back to e0dc65d7's, so that bugs could be fixed first.

## What is in it

- **Features:** a list of valid keys in the log, several credentials for an owner, clients for Java, Python and Node, references on disk, branches, reports and SQL export, stages of latency and profiles, and support for balancers and supervisors.
- **Speed work:** on votes, hashing, applying, admission, catching up, restores and crowds of clients.
- **Bug fixes,** listed below.

It has since been [merged back](the-merge.md), and its entries stand among the others.

## Bugs that e0dc65d7 has too

A model made this list, worst first, from that work's changelog, known issues, entries on bugs and most of its reports of testing. It did not read the entries on speed, or the whole diff.
Each fix that is marked as ported has a test that was seen to fail without it. For the state of the others, see [the bugs](bugs) and [the known issues](../docs/known-issues.md).

| bug | what happens | in f68490b8 |
|---|---|---|
| forks-1, guards-1 | Replaced notaries vouch for old disks, and the log forks | Fixed: `journal/notaries.md` |
| forks-4 | A successor's first start can be made twice | The same |
| forks-5 | A lost voter hides its own vote from a successor | The same |
| refused-1 | A successor follows the losing vote, and drops a receipt | Fixed: [the voting path](testing-the-voting-path.md) |
| public-100, drills-2 | `release` and `restore` delete a last copy | Fixed: `journal/testing-deletion.md` |
| refused-5 | A learner on an abandoned history replaces a successor's seal, which hides a loss in the archive | Fixed: `TestANodeThatWasLeftBehindReplacesNoSealOfTheSuccessor` |
| answers-1 | A saved payment's error says that it was never sent | Fixed, and [ported](bugs/answers-1.md) |
| answers-2 | A resend is refused, and the first try is booked later | Only a new call, `BookAs` |
| refused-2 | A prune is reported as damage | Fixed: `TestNoReaderTakesAPruneForDamage` |
| refused-3 | After a revert of memory nothing is certified | Open there too |
| dials-4 | Two voters save nothing beside a third that takes no calls | Fixed: `proveBase` |
| refused-4 | A learner that is far behind stops until its restart | Fixed, and [ported](bugs/refused-4.md) |
| tremors-1 | Far voters all but stop | Fixed, and [ported](bugs/tremors-1.md) |
| refused-7 | Four seconds after a path with jitter was briefly crowded, its link is still far too slow. `TestAJitteryPathIsSoonUsedAgainAfterItWasCrowded` fails on e0dc65d7's link | Fixed by quicker growth of the window. That is speed work, and was not ported |
| world-report45 | A start on the wrong volume shuts out the true one | Fixed: [surroundings](surroundings.md) |
| heralds-1 | A herd skips to snapshots | Fixed, and [ported](bugs/heralds-1.md) |
| operator-17, rotation-2, access-3, K21, revoked-1, wardens-4, wardens-7, badges-4, rotation-3 | A reissued, revoked or stolen key works, a report is forged, or a holder is locked out | Fixed by [listed keys](listed-keys.md) and signed reports, which are ported |
| refused-6 | A refused `resume` blames a witness that did answer | Fixed: `TestAResumeThatRunsOutOfTimeReportsItsLastWholeRollCall` |
| herds-7, wardens-3 | A relay's penalty is too long, or too short | Fixed, and [ported](bugs/herds-7.md) |
| ci-2 | A link goes without parity for good | Fixed, and [ported](bugs/ci-2.md) |
| runners-2 | Cancelled reads of an archive that hangs hold up others | Fixed by a handle of the store for each read |
| world-report84, 85, 86, 88; reports of clocks and sleep | Balancers, stops and S3 policies | Fixed by new features: [surroundings](surroundings.md) |
| dials-5, porters-7, K15 | Too much memory, and references that are soon forgotten | Fixed within new features |

Its [unsearched-1](bugs/unsearched-1.md) lies in its references on disk. Whether e0dc65d7 shares the late testimony, the fault of `--votes-of` or the wrong address in [one report](testing-spares-and-faltering.md) was not established.
