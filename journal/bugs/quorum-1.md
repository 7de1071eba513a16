# quorum-1: a voter that ran out of file descriptors erased its mark

**Found by** a model tester of the core (voters, learners, membership and recovery).

**How it showed.** One "too many open files" in the store ended the voter, which came back unproven. With two such, the log waited for an operator. Readers within their budgets caused it under `ulimit -n 1024`.

**Cause.** The store took every error but a full disk for a failed write, after which nobody knows what the disk holds.

**Fix.** The disk layer repeats an open that finds no descriptor, for up to five minutes, so the store sees only a slow disk. Reads still open a segment each, and those are not counted against callers.

**Test.** `TestRunningOutOfDescriptorsIsNoFailureOfTheDisk` in `internal/storage/disk`.

**Cost.** None while descriptors last.
