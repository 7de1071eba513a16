# ci-witness-1: a learner spoke up too late to veto restored voters

- **Found by** a run of CI on 2218b159. In `TestAWitnessVetoesAnUnattendedStart` a second history gave a receipt.
- **How it showed.** All three voters and their notaries were put back 0.2 s after a block. Their disks were likely too old to list the learner, so they did not call it. They waited 2 s for witnesses, heard none, and went on.
- **Cause.** A learner called the voters after its log had stood for six looks of 250 ms, and noticed the last block up to one look late. That is 1.75 s on an idle host, and 2 s if a seal comes late. Nothing tied that to the voters' 2 s, so a busy host had next to no room.
- **How sure.** The timeline of the failed run fits, and the rest is inferred: the learner's log was not in the output, and the failure did not come back in about 40 runs on loaded cores. There the youngest certificates that learners showed were about 1.6 s old, and after the fix 1.0 s.
- **Fix.** A learner speaks up within half of the voters' wait. It has as long to find a voter that returns later, since it repeats its call every second.
- **Not chosen.** A longer wait would lengthen every start after a power cut. A call at each broken link would not help after a memory snapshot, which breaks none.
- **What is left.** It is still a race against time, as [the promises](../../docs/promises.md#outside-it) say. Only voters that go back together with their notaries depend on it.
- **Test.** `TestALearnerSpeaksUpWithinHalfOfTheVotersWait`, under a simulated clock. Before the fix it gave 1.749 s.
