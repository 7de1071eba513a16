# checker-resume: the checker's operator gave no resume where the runbook asks for one

- **Found by** `tally-check --seed 8811 --upgrade-from`, on two cores.
- **How it showed.** Voter c and its notary lost power, and b's notary was reset before c was readmitted. The log stood for a minute, both alarms named `tally resume`, and the schedule failed.
- **Cause.** The product was right: only a was assured. The operator resumes once two voters that the schedule has harmed are unproven, and a notary's loss counted as no harm to its voter.
- **Fix.** While the schedule has destroyed a notary's data, its voter counts too. The operator still resumes only if a second voter was rebooted and its notary restarted.
- **Test.** None of its own, since the two faults must fall within a second or so of each other.
- **Cost.** None.
