# reports-13: a voter did not stop while the archive's mount hung

**Found by** a model tester of failures that operators of similar systems have met.

**How it showed.** It still ran 10 s after SIGTERM.

**Cause.** No context ends a system call, and the store waited for its workers.

**Fix.** Each call on a folder runs aside, at most 64 at once. Its caller leaves with its context, or after 15 s in which the folder has answered nothing, and further calls then fail at once. A write that was left names no object. A stopping node ends its reads of the archive.

**Test.** `TestAHungFolderKeepsNoCallerAndFewThreads` in `internal/storage/archive/bucket`. `TestNoPaymentIsLostToAnyRunOfFaultsOfTheArchiveAndTheLog` in `internal/testing/oldcluster` stops a voter in such a hang.

**Cost.** A goroutine for each call. A folder that is silent for 15 s counts as down.
