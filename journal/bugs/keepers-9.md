# keepers-9: `found`, run again with the settings that revoked, took no revocation and exited 0

**Found by** a model tester of the operator's tools.

**How it showed.** A revoked user booked in the successor.

**Cause.** A finished request was reported again whatever the settings knew.

**Fix.** It refuses if they know a revocation that the folder lacks, and names both ways on: revoke again, or found again. It does not change `ca.pem`, which may have been handed out.

**Test.** `TestAFinishedFoundingIsNotReportedToSettingsThatKnowAnotherRevocation` in `internal/ops/successor`. The tester's script passes too.

**Cost.** Founding again takes new names for the new voters.
