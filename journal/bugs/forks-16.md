# forks-16: a notary that was reset amid another's change stopped the log

**Found by** a model tester of forks and notaries.

**How it showed.** Two voters were unproven at once, and the log waited for a resume.

**Cause.** As in [drills-4](drills-4.md).

**Fix.** As there. The fix's first form still failed the script in two runs of seven: a repeated request took a connection that had just been made for a silent notary. The voter now greets the old notary afresh before it gives that up.

**Test.** `TestAFaultBeforeTheNextKeyIsListedNeedsNoResume` in `internal/ops/operator`.

**Cost.** As there.
