# access-11: idle health watches starved the voters

**Found by** a model tester of the API, credentials and limits on callers.

**How it showed.** Beside 40 watches of a service name of 4 MB, a command took 690 to 980 ms in place of 2.6.

**Cause.** Each watch copied its name for every method, four times a second.

**Fix.** The name is looked up once, with no copy, and all watches share one look at the node.

**Test.** `TestIdleWatchesCostNoMoreThanOne` in `internal/api/health`. The tester's own test was rerun unchanged, on three other cores.

**Cost.** None.
