# stewards-4: `replace` let the last copy go in the first minute of a hung archive

**Found by** a model tester of the operator's tools.

**How it showed.** An S3 server stopped answering. 30 s later `replace` said that a disk was no longer needed, though it had the only other copy of a payment.

**Cause.** It took the lack of an alarm for an answer, and a hang raises one only after a minute.

**Fix.** Status has `archive_found_ms`. If the outgoing log may start before the others, `replace` wants a staying voter to have made a clean check that began after the command did. Voters of earlier releases report none, so with two of those it goes by alarms.

**Test.** `TestAnOutgoingVotersDiskIsKeptWhileTheArchiveHangsWithNoAlarmYet` in `internal/testing/oldcluster`.

**Cost.** `replace` may take about 6 s longer on a pruned cluster, and more while the voters save a backlog.
