# porters-6: on a slow clock, `tally bulk` paid nothing and exited as for a finished file

- **Found by** a model tester of the clients and connectors.
- **How it showed.** With its clock 90 s slow, `bulk` exited 4, and `transfer` advised a new id without end.
- **Cause.** `ErrExpired` is also an `ErrNotFound`, which chose the exit code. Nothing noticed that the id was new.
- **Fix.** Both exit 1 and name the clock.
- **Test.** `TestAFileWhoseNewIDsHaveExpiredFailsAndNamesTheClock` in `internal/ops/cli`.
- **Cost.** None.
