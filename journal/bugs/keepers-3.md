# keepers-3: given both sides of a fork, `found` took the shorter

**Found by** a model tester of the operator's tools.

**How it showed.** It chose 499 entries over 1,168, and exited 0.

**Cause.** It took the latest tail, and compared logs only at equal sizes.

**Fix.** It compares each pair of files: their memberships, each last certificate against the other's epochs, and its root against the other's entries. A contradiction exits 4. An earlier and longer log of the source's cluster also counts as known to exist.

**Test.** `TestFoundDoesNotChooseBetweenTwoHistories` in `internal/ops/successor`. The tester's script passes too.

**Cost.** The operator must leave out one side's files.

**Not covered,** by reading: if the sides have the same memberships, and the longer is the later, and its file does not reach back to the other's end, the files show no fork. The longer is taken.
