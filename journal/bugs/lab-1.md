# lab-1: the lab reported a broken promise that it had only not read

- **Found by** [the run with 400 learners](../where-the-time-goes.md).
- **How it showed.** P6 failed, since "the log never moves" a restored seat to a new generation. The voters' logs showed that it had.
- **Cause.** No machine had read the log that far when its time ran out, and the check took the memberships read so far for all there were.
- **Fix.** A part says whether it read the whole log. What is absent from less is listed as not judged. See [a fair lab](../a-fair-lab.md).
- **Test.** `TestWhatWasNotReadIsNotViolated` in `internal/testing/lab/judge` fails without the fix.
- **Cost.** None.
