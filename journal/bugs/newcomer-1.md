# newcomer-1: `tally replace` gave up on a candidate that was at work

- **Found by** a model, as a lead. The model that fixed it showed it on real processes.
- **How it showed.** On a quiet log a candidate borrowed 630,000 ids over 40 Mbit/s. With `--timeout 5s` the command exited 3: "d has verified 632499 of 632499 entries and is not catching up". Nothing was changed.
- **Cause.** Only the verified index counted as progress. It also stands still while a snapshot is fetched, on a busy log too.
- **Fix.** A node's status says how far it has come with each, and the command counts both. Repeating a fetch that failed counts only once it gets further. The same run succeeded after 10 s.
- **Tests.** `TestReplaceWaitsWhileTheCandidateFetchesASnapshotOrIDs` in `internal/ops/operator` fails without the fix. `TestALoanOfIDsShowsProgressUnlessItOnlyRepeatsItself` in `internal/replica` covers the count.
- **Cost.** Two more fields in the status. A candidate of an earlier release sends neither.
- **Limit.** Loading a snapshot or the ids from its own disk, and reading ids from the archive, show no progress. Each must fit `--timeout`, or the command be run again.
