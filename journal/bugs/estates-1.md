# estates-1: `found` took a revoked source that had enrolled online

- **Found by** a model, as a lead. A model fixer showed it on real processes.
- **How it showed.** An enrolled learner had the longest log, and was revoked. `found` named it as the source, which no voter may copy from.
- **Cause.** The check went by the folder's records, which have no enrolled holder.
- **Fix.** It also checks the certificate in the survivor's file against all known revocations.
- **Test.** `TestARevokedLearnerThatWasEnrolledCannotBeTheSource` in `internal/ops/successor`, which was seen to fail without the fix.
- **Cost.** None.
