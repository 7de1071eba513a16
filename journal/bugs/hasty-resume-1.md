# hasty-resume-1: `tally resume --notary` exited 0 while the log stood

**Found by** the checker, at seed 56531592567, in the trap `old-notaries`, which a model fixer ran for another change. A model traced it. It may also be the trap that [once ran out of time](checker-2.md).

**How it showed.** Two notaries were lost, and about two seconds later `resume` gave their voters new ones. It exited 0 without a permit. Both voters stayed unproven, and the log stood. Nothing was lost, and the same command would have ended it.

**Cause.** A voter that has just been given a new notary says that it votes, until that notary has denied its record. `resume` looked in those milliseconds, counted two voters that sign, and took the log to go on.
Between the two appointments the same count could refuse with "the log is going on, so nothing was changed". A voter whose notary has been silent for longer no longer says that it votes, so only a prompt resume met this.

**Fix.** One rule, `goesOn`, serves both places. A voter whose seat is named with `--notary` signs only once its notary vouches for it.

**Tests.** `TestAVoterDoesNotCountAsSigningBeforeItsNewNotaryVouchesForIt` fails without the fix and passes with it. On real processes, in a build whose voters take 300 ms longer to end that session, a prompt resume failed 3 of 3 runs without the fix, and passed 3 of 3 with it.

**Cost.** None.
