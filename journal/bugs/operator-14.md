# operator-14: the 29th `delegate` blocked every change from the folder

- **Found by** a model tester of the operator's tools.
- **How it showed.** `revoke --dir` then said "NOT logged", and exited with 0.
- **Cause.** Each run added three issuing CAs to one fact of 64 KiB, and revocations were logged in the same change.
- **Fix.** `delegate` keeps the last 12 generations. Revocations are logged before the CAs, in a change of their own.
- **Test.** `TestDelegatingOftenLeavesRoomInTheLog` in `internal/credentials/enrolment`.
- **Cost.** A holder that is 12 generations behind renews before it is served.
