# A branch passed old balances for fresh ones

- **Found by** a model tester.
- **How it showed.** It was reasoned from the code, as a lead of `record`. After the voters' clocks have been ahead, log time stands in the future, so a branch that was cut off met any limit on staleness until that time.
- **Cause.** `checkFresh` took the books' age from their log time alone.
- **Fix.** `age` keeps the moment, by the branch's own clock, up to which the books are known to be whole. A barrier sets it, and log time carries it forward only in steps of at most 5 s that are not ahead. Refusing only a time that is ahead would have failed once that time came true. The cost is one barrier for the first such read after a pause of the log, or after a start with `--trust-disk`. If the branch is cut off by then, it refuses that read.
- **Test.** `TestOldBooksNeverPassForFresh` in `internal/branch`.
