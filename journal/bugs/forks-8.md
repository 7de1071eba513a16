# forks-8: with one region gone, a new notary left no way on

**Found by** a model tester of forks and notaries.

**How it showed.** Region c was lost amid `tally notary replace b`, or before b's notary was reset. `tally resume --without c` refused.

**Cause.** As in [drills-4](drills-4.md). And the command demanded a notary's word for a disk that its own mark still proved.

**Fix.** As there, so a planned change needs no resume. After a reset, the voter's mark goes on naming the key that it has given up, and `--without` takes that in place of the notary's word.

**Test.** Those of drills-4, and `TestASeatIsLeftOutBesideAResetNotaryWhoseVoterHasItsMark` in `internal/ops/operator`.

**Cost.** A false word is not found out if that voter has also gone back to a memory snapshot, and no witness objects.

**Still open.** If that voter is rebooted too, nothing speaks for its disk, and the command still refuses.
It refuses too if that notary's host is gone, and so does `tally notary replace`.
