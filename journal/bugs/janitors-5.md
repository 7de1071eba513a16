# janitors-5: a second `fence` voided the first one's file, and the successor could not start

- **Found by** a model tester of the operator's tools.
- **How it showed.** Two or three voters kept their seats, and were fenced again after `found`. `join` exited 0, and `resume` then said that they had lost data. None was lost.
- **Cause.** Each `fence` erases the last key, so that a successor which is passed over cannot start. `join` did not compare the seat's key with the folder's.
- **Fix.** It does, and exits 4 with the advice to found again. A lone surviving voter still joins, since the two new ones readmit it.
- **Test.** `TestAVoterThatWasFencedAgainDoesNotJoinByItsEarlierFile` in `internal/ops/successor` fails without the fix, and goes on to a running successor. The tester's script now stops at that refusal, which it takes for a failed setup.
- **Cost.** If only one of several surviving voters was fenced again, it needs `--override`, where it used to be readmitted.
