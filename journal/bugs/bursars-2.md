# bursars-2: at 512 kbit/s a client dropped healthy voters, and a payroll never ended

Fixed by a [window that follows the delay](../lines-in-order.md), which keeps each response short. See `TestAFileGoesOnWhileOneResponseIsArriving`. The notes below are from before that.

- **Found by** a model tester of the fixes to bulk files.
- **How it showed.** No run of 4,000 lines with ids finished, in 73 dials, and the ids expired.
- **Cause.** A response held up to 512 receipts, which took 7 s. Only a whole one counted as a sign of life, so the voter was dialled again after 3 s.
- **Fix.** A response holds 64, and any bytes are a sign of life. The tester's file was paid in one run three times of three, in 64 to 81 s.
- **Test.** `TestReceiptsComeInResponsesThatASlowLineCarriesInTime`, `TestAVoterWhoseResponseIsStillArrivingIsNotDead`.
- **Cost.** More responses under load. 300,000 opaque lines on one shared machine took 5.0, 6.1 and 4.9 s, against 6.8, 6.6 and 5.3 s before, in turn. The lab was not run.
- **Left.** With references in place of ids, runs still exited 3 part of the way. By the bytes sent, a voter with a slow response loses races, so its commands are copied to the others, whose answers fill the line.
  And `--timeout` counts receipts, not bytes: `TestAFileGoesOnWhileOneResponseIsArriving` is expected to fail.
- **Tried.** Judging no voter while bytes come slowly paid the file with ids in 55 s. It was left out, since one voter's slow path would then hold a client whose own line is fast.
