# camt-1: a camt.053 claimed a time that it had not read

- **Found by** a model that [tested the ISO 20022 files](../testing-gaps-runs-and-iso-files.md).
- **How it showed.** A statement with no `--until` ended its period, and dated its closing balance, by the sender's clock once it had been read. Payments that were booked during the reading, or that a stale node lacked, lay inside that period and were not listed.
- **Cause.** The statement's end is an index, and the clock stood in for its time.
- **Fix.** The period ends at the log time of a read that the statement covers, or at its last movement.
- **Test.** `TestACamtStatementClaimsNoTimeThatItHasNotRead` in `internal/ops/cli`.
- **Limit.** An entry has the last time that was logged before it, which can be a little behind log time. Only `--until` with a time gives a proved end.
