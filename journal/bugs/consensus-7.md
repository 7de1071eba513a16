# consensus-7: a successor with no new voter never started if a learner had the longest log

**Found by** a model tester of consensus and recovery.

**How it showed.** Three voters were rolled back and fenced, so all kept their seats. They then waited for the inherited log for ever, and said nothing.

**Cause.** `found` gave the source's address only to new voters.

**Fix.** The file `carried` names the sources, and `join` gives it to a voter. A voter whose inherited log stands still for 10 s raises `inheritance_missing`.

**Test.** `TestVotersThatAllKeepTheirSeatsFindALearnersLog`.

**Cost.** With no new voter, the operator copies one more file.
