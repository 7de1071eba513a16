# `archive_damaged` ended at a restart

**Found by** a model, by reading. A test on real processes then showed it.

**Cause.** The alarm was only in memory, and a restart was the documented way to end it.

**Fix.** The node notes each false pack in `archive-damage`, and reads it again until it is sound or given up.

**Test.** `TestAnArchiveThatGivesAFalseAnswer` in `internal/testing/alarms`.

**Cost.** While the alarm stands, one pack is read about once a minute.
