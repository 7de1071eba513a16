# A corrected file beside lines that wait for approval (open)

**Found by** a model tester of f9bcd13e, on real processes. 02f908de pays the first two as well.

| Bug | How it showed | Cause |
|---|---|---|
| `waiting-twin` | `3/2027` waits, and its batch is left open. The corrected file has `Mar-27`. Both wait, the approver approves both, and 200.00 is paid for 100.00. | A correction is compared only with what is booked. |
| `hidden-approval` | `3/2027` is approved, and its batch closed. The threshold is raised, and an equal bill is paid with no approval. A correction in which every reference has changed pays the first bill again. | `compareUnlisted` reads only the newest equal of each line, since a batch does not list its approved lines. |
| A needless refusal, new with f9bcd13e | After a batch whose only line was approved, the next day's equal line needs `--not-correcting` while any other command of the owner waits. | `PastBatch.Settled` cannot tell whose command waits. That is the safe side, and the manual now says so. |

**No fix has been tried.** All three would end if a batch listed the lines that have waited, with their entries, as it lists its booked ones.

**Tests.** The first two are expected failures: `TestALineThatStillWaitsIsNotSentAgainByTheCorrection` and `TestALaterEqualPaymentHidesNoApprovedLineFromTheCorrection`.
