# third-1: a restore deleted a last copy on the word of a voter whose log was only as long

**Found by** a model tester of the fixes to restore, resume and the archive.

**How it showed.** The voters went back to copies and were resumed while a learner with later payments was down. Once the new log had grown past the learner's, `tally restore --overwrite` on the learner succeeded, and no file held those payments.

**Cause.** The guard compared sizes, and never roots.

**Fix.** A voter counts as a holder only if its root at the node's size is the node's. A backup whose root differs from the node's, at the last size that both have, is refused too. Roots are not compared if the node's log is damaged, or if a pruned backup starts after the node's log ends.

**Test.** `TestAVoterWithAnotherRootIsNoHolder` and `TestABackupOfAnotherHistoryReplacesNothing` in `internal/ops/backup`.

**Cost.** One more call to each voter, which must be serving reads. Giving up another history takes `--risk-data-loss`. No change of format or protocol.
