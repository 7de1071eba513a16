# reports-1: `tally resume` did not ask a learner that was newer than the restored disks

**Found by** a model tester, who followed up earlier reports.

**How it showed.** Three voters went back to copies from before a learner was added. That learner ran and held a later payment. The command counted only an older learner, resumed, and the money was spent twice.

**Cause.** The roll was the restored disks' own roster, so the suspects chose the witnesses.

**Fix.** One design for this, operator-8, -9, -15, known-3 and outside-6, in `internal/recovery/witness` and `internal/ops/operator/callers.go`.

- A learner whose log stands still shows the voters its certificate (`Depose`). It is a call of the admin service, which an earlier voter merely declines, so it needs no switch.
- A voter keeps a register of learners that call it, with their own word for their size, and of those that it refuses as unlisted. The roll reads it (`ListCallers`), once the voters have listened for 3 s.
- The operator's folder lists every learner that it has invited or seen, and calls them.
- A learner that claims more than the disks without a certificate, or is refused as unlisted, stops the permit until it is heard or `--without-learner` names it. The folder keeps that for the epoch.
  One that cannot be heard but says that it holds no more than the disks does not block: it could as well have withheld a certificate, and hundreds of old branches would each need a flag.
- The named voters' own certificates are now claims too.

Still unheard: a learner that is off, and one that the folder does not know and whose issuing CA the restored voters do not know either. Strangers could otherwise block a resume.

**Test.** `TestALearnerOfAnyKindThatIsAheadStopsEveryResume` in `internal/ops/operator`, its cases "new", "invited" and "new and dials out".

**Cost.** A resume takes at least 3 s from the voters' start. While the log stands, each learner makes one call a second to each voter. Two new calls, and the files `keys/witness` and `learners.json`. Speed not measured.
