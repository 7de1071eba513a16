# Testing version 7 of the ledger and the paying commands

A model that had written none of these fixes tried to break them for half an hour. Its verdicts are model-labelled.
It ran three voters, their notaries and up to two learners as separate processes, on a busy machine. Only the runs with wrong clocks used a changed build, whose time package adds an offset in the voters.
It found no lost data, fork or wrong payment.

## Finds

All three are fixed, each with a test that was seen to fail.

| find | new since 02f908de? |
|---|---|
| [A camt.053 with no `--until` failed after wrong clocks](bugs/camt-while-dates-stand.md) | yes |
| [`tally verify` said that an approved payment still waits](bugs/verify-says-it-waits.md) | no |
| [Indexes such as 20270 were refused as dates](bugs/index-taken-for-a-date.md) | yes |

## What held

- **The switch.** Three clusters of 02f908de were upgraded node by node, with 4 to 31 holds placed and with waits open. In the two that were given legs and mandates, the old rules held while they were mixed, and the new ones after the switch.
  Pauses, kills of all voters, a start from a snapshot and a wiped learner followed. All five nodes gave the same held amount in the two runs that compared it. An audit replayed 670 entries across the switch, and matched 30 state hashes.
- **Running time.** Six pauses of two or three voters, of 9 to 40 s, moved a wait's end by the pause and up to 3.3 s more. Holds expired on an idle cluster, also with one voter paused or killed. A hold of 40 s could be posted after all clocks had leapt by an hour, and after a restart beside a slow clock.
  Two other pauses moved it by less. Both shortfalls match the moment at which the shell that had started the script ended, which wakes stopped processes. With that shell kept open they did not repeat.
- **`--id` and `--receipt`.** One transfer went through a wait, a rejection, a new try and an approval, and another was resent after 135 s. Holds, returns, mandates and approvers' rules were resent after their approval, with and without an id, and a funded open with one. Each exit code was right, and each receipt verified.
- **Legs.** Twelve commands drew on up to three issuing accounts, directly, through each other and through ordinary accounts. None passed a threshold or a mandate.
- **Names.** A mandate was taken for an owner with a credential, also a revoked one, and refused for a name that had only an account to be invited. A mandate for an unknown name that began to wait under version 6 was refused at its approval under version 7.
- **Cycles.** A first cycle from an index or a date was refused. Five edited or cut proofs were refused, and a proof from 02f908de verified.
- **camt.053.** Of 12 ranges, ten claimed a period or none as the manual says, and two that had not come exited 3. Each of 15 statements had the payment made just before it.

## The changed tests

| test | verdict |
|---|---|
| `TestTheCheckersModelAndARestoredNodeAgreeOnApprovals` | Stricter. It keeps the run under version 6, and adds one under version 7. It caught each of six mistakes that were planted in the clock, the expiry of holds and legs. |
| `TestRowsProveEveryHoldAndMandateAndTheAbsenceOfAllOthers`, `TestVersion6EndsNoHoldByItsIndexAndThoseWithNoOtherNameAreListed` | As strict. One step of an hour is now a leap, so the old form was outdated. The assertions are unchanged, and the first caught a planted row that outlived its hold. |
| Tests that gave a mandate to a name with no credential, or an index with no flag | As strict. Only their setup and flags changed. |
| `TestACyclesFileProvesItsPositionsAndNoOthers` | Stricter. It now changes the head's bytes too. |
| `TestALineThatWasApprovedIsNotListedAsUnpaid` | Outdated, since a close now ends its batch's waits. Its assertions are unchanged. |
| `TestACamtStatementClaimsNoTimeThatItHasNotRead` | Its last check now passes because a stale statement claims no period at all. It would still catch a false one. |

## Limits and leads

- The Java, Python and Node clients were not run. Python's packages could not be downloaded. By their code, these clients read no hold, and pass a wait's end on unchanged.
- `tally find hold` and `GetHold` show a hold's first end, which an outage can leave in the past while the hold is open. The manual says so. No read gives its present end, as `tally approvals` does for a wait.
- `tally lookup --stale` of a command that waited now exits 5 at a node that is cut off, where it exited 10. That is true, but the changelog has no step for it.
- A first cycle from a date before the cluster began starts at index 1, and is refused although it skips nothing.
- Only the Go client and `tally settle` refuse a first cycle that skips payments. By the code, the ledger takes such a `prepare`.
- A proof's head has a plain hash, which shows a slip and stops nobody who works it out again. A proof from 02f908de has none.
- A bare number that is not a year, `YYYYMM` or `YYYYMMDD` is still taken for an index. So 10012027 would be one, in a log that is long enough.
- Not tried: `--keep-forgetting`, which needs a release before 02f908de, successors, branches, the export, and a learner that installs a snapshot after a leap.
