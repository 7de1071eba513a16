# forks-8: with one region gone, a new notary left no way on

**Found by** a model tester of forks and notaries.

**How it showed.** Region c was lost amid `tally notary replace b`, or before b's notary was reset. `tally resume --without c` refused.

**Cause.** As in [drills-4](drills-4.md). And the command demanded a notary's word for a disk that its own mark still proved.

**Fix.** As there, so a planned change needs no resume. After a reset, the voter's mark goes on naming the key that it has given up, and `--without` takes that in place of the notary's word.
If that voter was rebooted too, or the notary's host is gone, nothing speaks for its disk. `--without` now goes together with `--notary`, which is the operator's word that the last notary is lost for good, and the refusal names it.
That is the risk that the earlier remedy took, with an empty stand-in for the lost voter.

The new test also found that `tally resume` said "the log is going on" for the first 2 s of a notary's silence. It no longer counts such a voter.

**Test.** Those of drills-4, `TestASeatIsLeftOutBesideAResetNotaryWhoseVoterHasItsMark` and `TestTwoWholeVotersGoOnAfterTheLossOfARegionAndOfANotary` in `internal/ops/operator`. The last was seen to fail while the two flags excluded each other.
It replaces the expected failure, whose operator did not give `--notary`.

**Cost.** A false word is not found out unless a witness objects. If the old notary does come back, with a memory snapshot of its voter and with the seat that was left out, those are an old quorum.
