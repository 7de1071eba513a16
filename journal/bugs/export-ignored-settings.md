# review-2: an export went to a server that psql would refuse, or not call

- **Found by** a model tester.
- **How it showed.** With `PGSSLCRL` it filled a server whose certificate was revoked, and with `PGHOSTADDR` another server than `psql` called. Both exited 0.
- **Cause.** The driver ignores the variables that it does not know, and sends such parameters to the server.
- **Fix.** `ParseURL` refuses libpq's variables that the driver ignores, its parameters that the driver would send to the server, and a default list of revocations that would go unread. The command exits 2. A first try refused every unknown parameter, and broke URLs that set `lock_timeout`, which the server does honour.
- **Test.** `TestASettingThatTheExportCannotHonourIsRefusedByName` in `internal/ops/postgres`.
