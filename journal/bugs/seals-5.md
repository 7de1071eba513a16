# seals-5: a node's pause between renewals doubles even after a success

Open: it was found too late to mend.

**Found by** a model tester of the fixes to credentials. `keepRenewed` resets its pause only when nothing is due.
