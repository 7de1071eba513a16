# forks-14: a refused resume had replaced the notaries all the same

**Found by** a model tester of forks and notaries.

**How it showed.** `tally resume --notary` refused for lack of a witness. The old notaries returned, and the log stayed stopped.

**Cause.** The command appointed the notaries before its roll call.

**Fix.** It calls the roll first, in a dry run too. A voter that has waited for its notary since its start cannot judge its disk, so a refusal of the disks can still come later, and then says that the notaries have changed.

**Test.** `TestARefusedResumeAppointsNoNotary` in `internal/ops/operator`.

**Cost.** One more roll call.
