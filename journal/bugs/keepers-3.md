# keepers-3: given both sides of a fork, `found` took the shorter

**Found by** a model tester of the operator's tools.

**How it showed.** It chose 499 entries over 1,168, and exited 0.

**Cause.** It took the latest tail, and compared logs only at equal sizes.

**Fix.** It compares each pair of files: their memberships, each last certificate against the other's epochs, and its root against the other's entries. A contradiction exits 4. An earlier and longer log of the source's cluster also counts as known to exist.

**Test.** `TestFoundDoesNotChooseBetweenTwoHistories` in `internal/ops/successor`. The tester's script passes too.

**Cost.** The operator must leave out one side's files.

**With the same memberships,** reproduced by taking all voters back with their memory, the longer side was still taken if its file did not reach back to the other's end.
`found` now also refuses if the shorter side has the later log time: `TestFewerEntriesAtALaterTimeAreOfAnotherHistory` fails without that.

**Open** if the longer side is the later in time too: `TestFoundDoesNotChooseBetweenTwoHistoriesWhoseFilesDoNotMeet`. The files then look like those of a node that is merely behind.
Refusing every pair that is not proved to be one log was considered, and not built: a voter's file has none of its stored entries, so ordinary foundings would be refused.
A fix needs a second round of `fence`, for a consistency proof from each shorter size.
