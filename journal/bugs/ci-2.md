# ci-2: after one slowdown, a link with bursts went without parity for good

Fixed. The fault was the product's. Nothing was lost, but every lost packet then cost a round trip.

- **Found by** a model tester, who repeated `TestRealPacketsAreMendedAndAnOutageIsTold` on two contended cores after it had failed in CI.
- **How it showed.** The test timed out in 7 of about 3,100 such runs. The link had not stalled: it had carried about 600 bursts, and still counted as congested a minute after its one slowdown.
- **Cause.** A burst that fits in the window but waits for the pace withholds parity, and keeps the limit from being forgotten. It did not count as a full window, so the window never grew either.
- **Fix.** A wait for the pace counts as a full window. The [work that is set aside](../set-aside.md) had found this too.
- **Test.** `TestBurstsOutgrowALimitThatHasGone` in `internal/net/link/engine`. Without the fix, none of its last 7,220 packets is parity. The test with real packets now prints both ends' status, where it used to panic.
- **Cost.** None seen. The tests of sharing a link with TCP pass unchanged.
