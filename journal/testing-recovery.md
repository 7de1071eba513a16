# Testing the recovery from lost power and lost notaries

A model that had not written them tested four fixes: [the wait for a learner](silence-is-no-witness.md), [the two kept notaries](two-kept-notaries.md), [the end of a warned epoch](bugs/abandoned-warning.md) and [the suspended learner](bugs/suspended-learner.md). Its verdicts are model-labelled.
It found no fork, and no stop that the manual does not give.

Each node was an unchanged program in a network namespace of its own. A power cut killed the process and emptied its mark folder, and in most runs changed its boot id. Unsynced writes survived it. The load was one command at a time.
All 162 tests of `internal/ops/operator` passed with `-tags slow`, 97 in a run that its time limit cut short and the rest in a second.

## What was tried

| Trial | Runs | Outcome |
|---|---|---|
| Power cuts of all nodes, learners included, from before the start to 6 s after it. One series was mixed with 02f908de | 4 series of 12 | Each start that was waited for needed no operator, and took under 8 s. |
| All regions restored with their notaries, beside a learner that was stale, then rebooted, then wiped. Once two voters ran 02f908de | 2 | The log waited. The current learner then vetoed the start, and after another cut `--no-witnesses` was refused too. |
| Two regions restored, beside a third seat that had been cut off and had kept running | 1 | The log waited, and a learner that reached only the third seat vetoed the start. |
| A learner that is thin, only dials out, is 45 s late, or is paused | 1 each | It counts as a witness. |
| A learner that reaches only two voters | 1 | The third raises `witness_needed`, and a plain `tally resume` ends the wait. |
| A dead learner | 1 | The log waits for `--no-witnesses`. It does not wait if the notaries ran on. |
| A forgotten or revoked learner, a spare voter, a retired voter | 1 each | None of them makes the log wait. |
| `tally dev` after its marks were lost | 4 | It starts. |
| The steps of "Lose two notaries": at new addresses, at the old ones, after a power cut, with all three lost, beside a wiped voter, with enrolled notaries, and on nodes of 02f908de | 7 | The command waited for the leases, and the log went on, also after a further power cut. |
| A reset notary beside a seat that is left out | 1 | The log went on, and the seat rejoined. |
| Two notaries of new names, by `resume`, by `notary replace` and by the voters' settings | 1 each | None took effect. |
| A false word: both old notaries ran on, and returned beside copies of their voters | 1 | They recorded no vote. |
| Warnings to one, two or three notaries, also with a seat down, and mixed with 02f908de | 8 | Each ended its epoch, and no command waited for much over 1 s. |
| A learner paused for 7 to 80 s | over 10 pauses | It served again once a barrier had passed, and `tally tail` carried on. |
| A paused learner that wakes with no voter, asked by 24 calls | 1 | It refuses the same calls as after a restart. |

## Finds

- **The `tally` command of 02f908de still gives two seats notaries of new names,** also in a cluster of this build (2 of 2 runs). The command checks R18, and the voters do not. No fork was shown. The changelog now says to resume with the new command.
- **Enrolled notaries that were issued anew while the log stood** left about 1,600 barriers and changes of facts, which were logged once it went on (2 of 2 runs, of which one was counted by kind). That did no harm after a stop of a minute. It was not compared with 02f908de.

## The changed tests

| Test | Verdict |
|---|---|
| `TestAResumeKeepsOneNotary`, now `TestAResumeKeepsTwoNotaries` | The old one demanded the old rule. The new one refuses more, and also checks a receipt. |
| `TestALearnerThatGoesBackWithItsMemoryIsStaleAndNeverWrong` and its successor | The old one demanded the bug. The new one is stricter. |
| Tests that replaced two notaries, and now reinstall one | Their assertions are the same, and the old notaries still return in them. |
| `TestARefusedResumeAppointsNoNotary`, `TestAnUpgradeInstallsNotariesUnderLoad`, and the wait for witnesses in `startNotarized` | They start or await a learner, as R17 now requires. Nothing else is looser. |
| The two checks that a cluster without notaries forks | They are expected failures now, on the same schedules. |
| The simulator's operator | It is stricter, since it leaves replaced notaries running. |
| The checker's operator | It ends a wait only if its own roll call finds no witness, or the log had run for under 10 s since a resume. The second case could hide a needless wait. |

## Leads

- `witness.Memory` notices a standstill by the monotonic clock alone, which a suspended host may stop. A stale learner that wakes and takes a block from restored voters within 1.5 s would count as a witness. The check for a suspension reads both clocks, and this one should too. This comes from reading, since `SIGSTOP` stops no clock. It has since been [shown in a test, and fixed](bugs/suspended-witness.md).
- Power cuts under heavy load, where every learner may lag by over 5 s, and cuts that drop a learner's unsynced second.
- Flapping power with a voter whose clock is over 5 s wrong, since `keys/outage` compares that clock with log time.
