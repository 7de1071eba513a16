# ballots-5: a true peer ended the wait for a voter that had gone back to an old key

**Found by** a model tester, who tested the voters' defence against memory snapshots, and `tally resume`.

**How it showed.** The reverted voter and one that had been away certified another history, while the third was up and in reach with the true one.

**Cause.** The third keeps counts only for the key that its own membership lists, yet its round trip was taken as a check of the old key's. The feed then lost the race with the first votes.

**Fix.** The wait neither ends nor runs out while a peer reports a certificate of a later term. A voter that lacks one has nothing to add, and the feed brings it the handover.

**Test.** `TestAPeerInALaterMembershipEndsNoWait` in `internal/testing/sim`, with a planted bug.

**Cost.** A returning voter votes only once the feed has brought it to its peers' term. Not measured.
