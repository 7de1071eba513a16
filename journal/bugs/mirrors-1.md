# mirrors-1: a false resume from before the last epoch was never a conflict

**Found by** a model tester of the fixes to the client.

**How it showed.** Reads gave `ErrUnverified`, and `Submit` went on booking payments in the other history, with `ErrUnknown`.

**Cause.** The client asked only for handovers after its own epoch, and so never met the second end of an earlier one.

**Fix.** A certificate or handover that does not fit has the client fetch the seated voters' handovers, at most once a second. Two ends of one epoch are evidence. A learner's are not asked for, since two retired keys could then stop every client. Commands that are sent before the answer comes are still booked there.

**Test.** `TestAClientNoticesAFalseResumeFromBeforeItsEpoch` in `internal/ops/operator`.

**Cost.** While a node lies, each client that meets it reads the voters' handovers once a second. Not measured.
