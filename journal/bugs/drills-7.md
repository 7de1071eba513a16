# drills-7: `found`, run again with corrected notaries, ignored them

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** The second run said "Made cluster" with exit code 0, and the folders kept the first choice.

**Cause.** The digest by which a finished founding is recognised left the notaries out.

**Fix.** It has them, so the second run is a new founding, which asks for `--last-voters-off` and new names.

**Test.** `TestAFinishedFoundingIsNotReportedForOtherNotaries` fails on e0dc65d7.

**Cost.** None.
