# clearing-11: a time just ahead exited 1

- **Found by** a model tester.
- **How it showed.** `statement`, `balance` and `net` exited 1 for a time eight seconds ahead, and then worked unchanged.
- **Cause.** `FindTime` called any time over five seconds ahead an invalid request, so that no script would retry a mistyped year for ever.
- **Fix.** Nodes and branches answer `unavailable` for up to a day ahead, so the command waits for its timeout and then exits 3. A later time is still taken for a slip.
- **Test.** The test of statements in `internal/ops/cli/client_test.go`.
