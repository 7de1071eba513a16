# Trying approvals and cycles, and old clusters' upgrades

A model that wrote none of this used it as a bank, an approver, an issuer and an auditor, on real processes, and read the code for where to aim.

## What it found

| | |
|---|---|
| [approvers-1](bugs/approvers-1.md) | An earlier approver's mandate passed under the next one. |
| [approvers-2](bugs/approvers-2.md) | A bill waited with and without its leading zeros, and was paid twice. |
| [approvers-3](bugs/approvers-3.md) | `tally batch unpaid` listed an approved line. |
| [approvers-4](bugs/approvers-4.md) | In a successor, `tally approve` trusted an index. |
| [approvers-5](bugs/approvers-5.md) | The export believed a refused approval's sender. |
| [forecasts-1](bugs/forecasts-1.md) | A dry run counted a paid line's money twice. |

All are fixed. The first four lie where an approval meets an older guard that it does not pass through.

Three small faults are left. `tally find reference` says of one that waits only that it is not booked. The Python client advises `after` for a refused approval, which takes none.
A dry run judges an account as frozen or not by the ledger alone, whatever the file's earlier lines do to that.

## What held

| Tried | Result |
|---|---|
| A payment that waits, in the command, its receipt, `tally bulk`, Python, Node, a branch and the export | None called it paid. Java was left to the conformance suite. |
| Transfers, legs, holds, funded opens, mandates and a rule's removal above the threshold; approving as the sender, as a stranger, twice, and after the expiry | Each waited or was refused. Returns, older holds and credit limits were checked only in the code and its tests. |
| A cycle with approved, waiting and repeated payments, a part post, a void, returns and legs | Each position was the account's balance. |
| Three settlements at once, of one range and an overlapping one | One was booked. A member could read neither the legs nor the entry that prepared them. |
| A proof with each part dropped or doubled, its range changed, and 400 single bits flipped | None gave a false result. With another asset in its head, it proves that asset's positions and says so. |
| For 75 s, three banks, two approvers that also reject, and two houses that net and settle, through 54 kills of one to three voters | 97 payments and about 12 cycles. Every clearing account ended at zero, and every balance at what the banks had recorded. |
| Clusters made by 536a348, 9bca2f6, 9981875a and e0dc65d7, killed, and started with the released build of this version | Each was audited and backed up, refused a transfer, and finished its upgrade by the runbook. The second and third first posted a hold with no reference. The first proves no balance until then. |

## Changed tests

These are the same model's verdicts on the tests that the shorter command line, the lab and the settlement day changed. The words are those of [the others](fault-tests-of-version-6.md). Nobody has checked in turn what it put back.

| Test | Why it was wrong | Verdict on its replacement |
|---|---|---|
| `TestMovesAwayFromAFailedVoterAndBack` | Its voter granted no credit, and the client's code for that is gone. | **Put back** in part. A slow disk and a cut-off voter had come to withdraw their credit. Both now also run as before, keeping it. **Narrower:** their limit is then 200 ms, not 150, since a voter with credit is trusted for longer, as it was in the last release. |
| `TestOverloadCausesNoStormAndEndsQuickly` | The same | **Put back.** With a credit equal to its queue, no command was ever refused. A second case starts with unlimited credit, which the voter cuts at its first refusal, under the same limits. **Narrower:** see below. |
| `TestAbandonedCommandsDoNotHoldTheWindow` | The same | Holds. A credit of 2 stands for the window of 2. |
| Three tests of a rolling upgrade, from 9981875a | Only one from the last release is promised. | **Narrower** by that decision. Their assertions are the same, from 8b2565ed. |
| `TestTheFirstUpgradedVoterIsRestoredAndKeepsItsOldLog`, `TestALogThatVotersOnlySayTheyHoldIsSetAside` | They restored beside voters of e0dc65d7, which is now refused. | **Narrower** by the same decision |
| The known issue `remitters-10` | The fourth release's reader called true answers false. | **Narrower.** It was dropped and not fixed. The changelog has readers upgraded first. |
| Test nodes take commands under old versions | Tests must make old data. | **Put back.** The test of e0dc65d7's data ran such nodes too, so it never met the refusal. |
| The runbook's resume without notaries | `tally init` makes no such cluster. | Holds. It has the same power cut and receipts, and loses two notaries' data besides. |
| The checker's seeds without notaries | The same | Holds with a lab build, which CI uses. |
| Exit 4 for a finished batch, in the command's tests and the checker | It is now 9. | Holds |
| `TestARefusedStartWritesNothing`, and the expected failures `folders-2` and `stages-1` | The bugs are fixed. | Holds |
| `TestMetricsAreDocumentedAndAllThatIsUsedExists` | The dashboard now shows notaries. | **Put back.** Any metric could have come from either role. |
| `TestRunAcrossMachines`, `TestALearnersMachineThatNeverStartsCostsOnlyItsRecord` | A missing record is no longer a violation. | Holds. The run still fails, and must name the machine. |
| `TestAMachineHasItsRecordBeforeTheNodesStop` | The same | **Put back.** It had stopped ruling out other failures. |
| The lab's report and `bench`'s tables | They have new parts. | Holds. The summary's own new test went from 800 to 840 characters, *unlisted*; the manual says 900. |
| The checker's privacy and its count of bookings | An approval is booked for its sender. | Holds. An approver may see only an entry that waited under a rule of which it was the approver. In a schedule with a successor any entry that waits passes, as any that is not hidden did before. |
| The conformance suite, the tables of roles, and two tests' wording | There are new commands. | Holds |

### A voter that refuses and does not cut its credit

The old overload test had a voter refuse whatever its queue could not hold, and the client's own window stopped the resends. That window never applied to a voter that grants credit.
In the router's model, such a voter with a queue of 80 ms gets these copies for 4,985 saved commands:

| Its credit, in queues | 1 | 1.25 | 2 | 10 |
|---|---|---|---|---|
| Copies | 5,065 | 9,758 | 65,554 | 618,060 |

An overloaded voter cuts its credit before it refuses. One whose caller has used up its share does not, so such a client may resend as fast. That was not tried on real nodes.
