# operator-3: a voter whose disk was full or hung passed for one that votes

**Found by** a model tester, who tested the operator's tools.

**How it showed.** It was `voting` and ready, so `restore` deleted another voter's log, `move` stopped the cluster, and `status --wait` passed.

**Cause.** A voter counted as voting if it had lately heard of a certificate, which the other two make without it.

**Fix.** A voter whose sync has taken 2 s is `waiting`, and its peers refuse a swap that needs it. `status --wait`, `move` and `replace` also want two syncs of each voter since they began. `restore` wants both others ready under their own names, and a certificate that is later than the first it saw and bears no signature of the stopped voter.

**Test.** `TestNoGuardCountsOnAVoterWhoseSyncsHang` in `internal/testing/diskfaults`.

**Cost.** On an idle cluster each guard waits for two slots, about 0.4 s. A disk whose syncs take about 2 s goes in and out of readiness. `restore` refuses beside a voter of the second release.
