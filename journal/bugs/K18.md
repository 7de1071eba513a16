# K18: an audit missed an id that was repeated millions of commands later

Partly fixed: a copy that is cut short at a certificate is a true log, so only `--against` can show that. The audit says so.
It has the same bytes as a whole copy that was made earlier. `TestACopyThatIsCutAtACertificateIsNotSound` in `internal/ops/audit` is expected to fail.

**Found by** a model, in an earlier review of the project's known issues.

**How it showed.** By reading: it kept four to eight million ids, and a voter up to 25 million.

**Cause.** Ids were forgotten by count, in silence.

**Fix.** The audit keeps ids for two horizons, up to 33 million. If a command's id is no newer than one that it has forgotten, the verdict is incomplete.

**Test.** `TestARepeatedIDIsFoundOrReportedHoweverLateItComes` in `internal/ops/audit`.

**Cost.** By arithmetic, up to about 1 GB for a long, fast log. Not measured.
