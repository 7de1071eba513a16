# Trying to be given a wrong answer

A model that had written none of the proved reads spent about 35 minutes on them, on a heavily loaded host. It read every check in `verify` and `client`,
and used mock learners, the lab and real processes. Its verdicts are model-labelled. No lie got past the Go client. Honest nodes gave the wrong answers.

## Found

| Symptom | Cause | Fix |
|---|---|---|
| A voter gave a receipt, and then a balance, hold or mandate from before it. 9981875a never did. | Results are confirmed up to 32 ms before rows, and a receipt did not count as something shown. | It counts. A read at a busy voter can wait that long. A learner's does not. |
| Just after a change of membership, a balance with no proof had a later index than its rows. The outside recorder saw it. | A state hash stood in for the log's end if no entry since had changed the state, and the view then moved on. | Rows are answered only at their own size. The exception was meant for a restart with no voter in reach, which R12 refuses anyway. |
| `steady.json` lost 3 reads of 120,579. A copy at 2,000 commands/s lost one. | A balance with no freshness runs on its connection's goroutine, where it may not wait. It was refused if a state hash arrived while it hashed the spans. | Such a call starts again on a goroutine of its own. The guess that had kept most of them off that path is gone. |
| "This node can find neither the row of the key nor its gap." | A row that had moved was sought in the spans' copies, which the next state hash drops. | It is sought in the pages that the checkpoint has preserved. |
| A read failed if the client heard of a new membership just before its node did. | It was asked once. | It is asked again for a second. |
| By reading only: a node told a caller who wanted no proof that an account was not open, on the word of its unconfirmed index. | The gap's row was read only for a proof. | It is always read, and an account's row must have its number. No test has a wrong index. |

The lab also cancelled the reads that were under way when its load ended, and counted them as unanswered. It now lets them finish, and prints the first error.
The three reads were never seen on a quiet host, so which of the two causes took them is not known. Since the fixes, a copy of `failover.json` at 500 commands/s answered all 59,900.

`TestANodeInTouchAnswersEveryReadAndNeverGoesBack` failed in one run of four without the fixes, on the refused read. It checks every answer against its index, but did not hit the wrong index by itself.

## Tried, and sound

- An attestation of a retired membership, replayed after a replacement. A learner that starts from a snapshot. Reads and confirmations with a new voter as one of two.
- 238 queries while the voters were saturated at 8,500 commands/s: two voters met for each, in 163 ms at p50 and 3.5 s at worst. The host could not do 40,000.
- By reading: the signed text names the cluster, so nothing crosses to a successor. A path cannot end early or name a slot past the tree. A state from before version 4 proves no hold absent.
  No proof shows another owner's amount; what gaps show is in [security.md](../docs/security.md#what-the-ledger-cannot-hide).
- One schedule of the checker, with an upgrade from 9981875a and a successor, under the stricter judge.
- Twelve runs of `examples/settlement` under load passed, so its one failure is unexplained. So is one "the connection went silent", in a test that a starved host had stretched to 59 s; three silent seconds give that error.

## Limits that stay

- A learner that restarts with no voter in reach refuses everything, as 9981875a does. Storing its attestation would not help: another host may have shown more under its name, and only a barrier rules that out.
- One that is cut off between a new membership and its first attestation refuses balances. The retired keys prove nothing (P4), and its state hash would go back (P3).
- While a voter of 9981875a is up, two equal answers to a query may be of two indexes. If one voter is wrong, the answer is true at only one of them.

## The changed fault tests

| Change | Verdict |
|---|---|
| P3 holds the log and the confirmed state apart | Needed. A learner that is cut off cannot both answer from its last proved state and be as new as its certificate. |
| The lab let a balance go back behind a command's result | Too weak, and restored, with a planted case. |
| The checker allowed the two indexes, and a history's later certificate, under any rules | Too weak: before rules 4 a node has one index. Restored, with a planted case. |
| The cut-off test accepted an answer or a refusal after the restart | It now demands the refusal. Nothing tests the floor that holds between a restart's barrier and its first attestation. |
| Tests of the second release, of statements under rules 1 and of the relay tree were deleted | Right: their code is gone, and no upgrade starts there. |
| Tests of liars expect a refusal or the voters' true answer, and drills under rules 1 read unproved balances | Judged from the list of changes and the present tests: none accepts a false answer. |
| `TestAlarmOfVotersThatAllDiffer` saves its command through `Submit` | As strict. The command must wait for a result on which no two voters agree, and the alarms are demanded as before. |
