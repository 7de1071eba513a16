# The work that is set aside

Commit f68490b8 holds work that followed e0dc65d7 and was never released, since CI refused it three times, each for other tests. The next commit, 7147533d, put the tree back to e0dc65d7's, so that bugs could be fixed first.

## What is in it

- **Features:** a list of valid keys in the log, several credentials for an owner, clients for Java, Python and Node, references on disk, branches, reports and SQL export, stages of latency and profiles, and support for balancers and supervisors.
- **Speed work:** on votes, hashing, applying, admission, catching up, restores and crowds of clients.
- **Bug fixes,** listed below.

Its new journal entries are copied here, without the links to what is not. `git diff e0dc65d7 f68490b8 -- journal` also shows its raw results, and what it added to older entries.

## Bugs that e0dc65d7 has too

A model made this list, worst first, from that work's changelog, known issues, entries on bugs and most of its reports of testing. It did not read the entries on speed, or the whole diff.
Each fix that is marked as ported has a test that was seen to fail without it. For the state of the others, see [the bugs](../bugs) and [the known issues](../../docs/known-issues.md).

| bug | what happens | in f68490b8 |
|---|---|---|
| forks-1, guards-1 | Replaced notaries vouch for old disks, and the log forks | Fixed: `journal/notaries.md` |
| forks-4 | A successor's first start can be made twice | The same |
| forks-5 | A lost voter hides its own vote from a successor | The same |
| refused-1 | A successor follows the losing vote, and drops a receipt | Fixed: [the voting path](testing-the-voting-path.md) |
| public-100, drills-2 | `release` and `restore` delete a last copy | Fixed: `journal/testing-deletion.md` |
| refused-5 | A learner on an abandoned history replaces a successor's seal, which hides a loss in the archive | Fixed: `TestANodeThatWasLeftBehindReplacesNoSealOfTheSuccessor` |
| answers-1 | A saved payment's error says that it was never sent | Fixed, and [ported](../bugs/answers-1.md) |
| answers-2 | A resend is refused, and the first try is booked later | Only a new call, `BookAs` |
| refused-2 | A prune is reported as damage | Fixed: `TestNoReaderTakesAPruneForDamage` |
| refused-3 | After a revert of memory nothing is certified | Open there too |
| dials-4 | Two voters save nothing beside a third that takes no calls | Fixed: `proveBase` |
| refused-4 | A learner that is far behind stops until its restart | Fixed, and [ported](../bugs/refused-4.md) |
| tremors-1 | Far voters all but stop | Fixed, and [ported](../bugs/tremors-1.md) |
| refused-7 | Four seconds after a path with jitter was briefly crowded, its link is still far too slow. `TestAJitteryPathIsSoonUsedAgainAfterItWasCrowded` fails on e0dc65d7's link | Fixed by quicker growth of the window. That is speed work, and was not ported |
| world-report45 | A start on the wrong volume shuts out the true one | Fixed: [surroundings](surroundings.md) |
| heralds-1 | A herd skips to snapshots | Fixed, and [ported](../bugs/heralds-1.md) |
| operator-17, rotation-2, access-3, K21, revoked-1, wardens-4, wardens-7, badges-4, rotation-3 | A reissued, revoked or stolen key works, a report is forged, or a holder is locked out | Fixed by [listed keys](../listed-keys.md) and signed reports, which are ported |
| refused-6 | A refused `resume` blames a witness that did answer | Fixed: `TestAResumeThatRunsOutOfTimeReportsItsLastWholeRollCall` |
| herds-7, wardens-3 | A relay's penalty is too long, or too short | Fixed, and [ported](../bugs/herds-7.md) |
| ci-2 | A link goes without parity for good | Fixed, and [ported](../bugs/ci-2.md) |
| runners-2 | Cancelled reads of an archive that hangs hold up others | Fixed by a handle of the store for each read |
| world-report84, 85, 86, 88; reports of clocks and sleep | Balancers, stops and S3 policies | Fixed by new features: [surroundings](surroundings.md) |
| dials-5, porters-7, K15 | Too much memory, and references that are soon forgotten | Fixed within new features |

Its [unsearched-1](unsearched-1.md) lies in its references on disk. Whether e0dc65d7 shares the late testimony, the fault of `--votes-of` or the wrong address in [one report](testing-spares-and-faltering.md) was not established.

## Its entries

- [No answer of a branch rests on its disk's word](a-branch-and-its-disk.md)
- [A busy link's goroutine](a-busy-links-goroutine.md)
- [A command's way from its client to the lane, and back](a-commands-way-in-and-out.md)
- [A larger id window, and a quicker start](a-larger-id-window.md)
- [A national ledger](a-national-ledger.md)
- [A returning voter](a-returning-voter.md)
- [A shorter restore](a-shorter-restore.md)
- [A slow spell that stays](a-slow-spell-that-stays.md)
- [A voter that falters](a-voter-that-falters.md)
- [A vote's way to the disk](a-votes-way-to-the-disk.md)
- [A window that is guarded by the log's rate](admission-by-rate.md)
- [What a node does after the certificate](after-the-certificate.md)
- [Postings, lists of accounts, and an export to PostgreSQL](audit-queries.md)
- [A branch follows one hash chain of its owner's lines](branches.md)
- [unsearched-1: a batch from before the first run gets `too_old`](unsearched-1.md)
- [Making a cut cheaper, and what that did not gain](cheaper-cuts.md)
- [Checking the promises from outside, under rules 4](checking-the-promises.md)
- [Crowds that connect, and crowds that lack time](crowds.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)
- [A key counts while the log lists it](../listed-keys.md)
- [The main job on separate machines](main-job-on-machines.md)
- [Clients for Java, Python and Node](member-clients.md)
- [Fetching from whichever source is free](quick-sources.md)
- [The events of `kestrel`, and 400 learners](ready-for-400.md)
- [Old references on the voters' disks](references-on-disk.md)
- [The waits on a vote's way](run-to-completion.md)
- [Sixteen hashes at a time](sixteen-hashes-at-a-time.md)
- [Timing a command by stage](stages.md)
- [Three learners of 400 that stopped for good](stuck-learners.md)
- [Balancers, supervisors and accidents of hosts](surroundings.md)
- [Testing postings, lists of accounts and the export](testing-audit-queries.md)
- [Testing branches, `tally follow` and joint proofs](testing-branches.md)
- [Testing the clients for Java, Python and Node](testing-clients.md)
- [Testing the list of keys](testing-keys.md)
- [Trying to book an old reference twice](testing-references.md)
- [Testing spares, faltering voters and witnesses](testing-spares-and-faltering.md)
- [Testing a voter's fetch from several sources](testing-the-fetch.md)
- [Following the manual as a newcomer](testing-the-manual.md)
- [Trying to break the surroundings](testing-the-surroundings.md)
- [Testing the upgrade](testing-the-upgrade.md)
- [Testing the voting path](testing-the-voting-path.md)
- [The applying goroutine](the-applying-goroutine.md)
- [The worst seconds of `kestrel`](the-worst-seconds.md)
- [A takeover in three trips, and timeouts that follow jitter](three-trips-and-jitter.md)
- [What a crowd's command costs, and what limits the peak](what-a-crowd-costs.md)
