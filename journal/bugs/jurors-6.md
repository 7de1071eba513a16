# jurors-6: a swap failed if the newcomer's settings named the notary that it was to take over

**Found by** a model tester. No release had it.

**How it showed.** The candidate copied no log, and `tally replace` exited 3.

**Cause, fix, test and cost.** As in [jurors-1](jurors-1.md).
