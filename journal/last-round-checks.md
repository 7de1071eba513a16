# Checking the fixes to 9bca2f6

What the checker and the lab had missed, what was added, and what they showed of the fixed code. A model wrote the changes and made the runs,
on four cores of a busy machine, while other fixes were landing: the builds range from 6e7f843 to bde35ed.

## What was added

| addition | on 9bca2f6 |
|---|---|
| No command is dated over a second before it was first sent | Fails in each of three schedules: seed 1000004 twice, and 1000001 |
| The archive's first pack is damaged for good between its saving and its pruning | Fails, seed 1000004: the voters drop its entries |
| Two voters are swapped and the third is wiped; learners get only the runbook's `peers` | Fails, seed 1000001, with that fault drawn first: the wiped voter dials the retired two for good |
| The archive is emptied, or an object damaged, for up to 15 s | Not shown to fail |
| The log must end under version 3 of the ledger | Not run; that build has no version 3 |
| The lab counts unsaved commands by kind of error, and fails if the log holds one that was reported as not saved | Not run; shown on spoilt records only. The two overloaded runs were not repeated |

`--upgrade-from` now takes 9bca2f6 as well as 536a348, and every upgrade has a step back before the switch.

Two first tries passed on 9bca2f6, and were dropped. One restarted the voters after the damage, to turn retention on. The other wiped a voter of an old
cluster, whose newcomers start from snapshots. The first voters of an old cluster now retain 4 MiB, not 1 MiB, so that the damage fits between saving and pruning.

## Runs of the fixed code

Each schedule had 30 s of faults. None had a violation. That is 11.5 minutes under faults, not the hour that a release should have.
The earlier schedules ran before some of the additions: an emptied archive was drawn once, a damaged one 12 times, and the wipe after two swaps twice.

| `tally-check` | schedules | faults | calls | seeds |
|---|---|---|---|---|
| plain | 14 | 753 | 1,601,806 | 455582281393 to 395, 645588891251 to 255, 737120044745, 845383361833, 160692958470, 16849827849, 1000004 twice |
| from 9bca2f6 | 5 | 369 | 630,987 | 844680479690, 844680479691, 836324441437, 512799309127, 688656521955 |
| from 536a348 | 4 | 285 | 527,678 | 423967504162, 300582852341, 271431912896, 885542180763 |

The recorder is a model tester's, and is not in this repository. Each of its runs had 100 s of faults.

| recorder | seed | outcome |
|---|---|---|
| `-strict` | 310602 | Passed: 116 faults, 51,026 receipts |
| `-strict -commands -retain 4MiB` | 310601 | Did not recover, and was stopped unjudged: see below |
| the same | 310601 | Two violations of "bulk rounds", and no other. It expected `--again` to pay a finished file once more, which now takes `--batch` |
| the same, paying again with `--batch` | 310601 | Passed: 111 faults, 19,144 receipts |
| its matrix of lasting faults | | Passed: 363 commands |

**The run that did not recover** shared its cores with two schedules and a build. The log stood for 12 s, went on for a moment, and stopped again with two voters unproven.
Four of the five learners were wiped or rolled back meanwhile. `tally resume` did not count the fifth, most likely because no barrier of its own had passed between the two
stops, so that what it took after the first was still in doubt. It refused and named `--no-witnesses`, as the runbook says, and the recorder's operator never gives that flag.
Its Go clients also ended calls up to 17 s after their contexts. The recorder was starved then, and neither later run showed that; the cause was not proved.

## The reference ledger since 9bca2f6

A second model, which did not write them, read the changes to `internal/testing/check/spec` against spec/ledger-formats.md. Each is behind version 3,
and still gives exactly one result for each entry. Under version 2 it matched 9bca2f6 in the three schedules above.
It had one gap: it took the version from the log, so a cluster that stayed on version 2 would have passed. The judge now demands version 3 at the end.
