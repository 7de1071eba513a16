# curators-3: on a slow clock a revocation ended `tally bulk` with displaced lines

- **Found by** a model tester, 1 to 20 s behind. An old key of the sender's name was revoked during a run. It exited 4, with hundreds of lines `displaced`. No money was wrong.
- **Cause.** The fix of [scriveners-2](scriveners-2.md) keeps a denial as a refusal, up to the log's time. The sender sent the denied lines again at once, under ids that were older than that.
- **Fix.** After the denial of a line with a reference, the job waits until its own clock has reached the time of that line's certificate, or for a minute, which outlasts any such refusal.
  Its next run is then what a later `tally bulk` would have sent. No id is dated ahead, and the ledger is unchanged.
- **Test.** `TestADeniedLineIsPaidByTheSameRunOnASlowClock` was seen to fail without the fix and pass with it. So was the tester's script.
- **Cost.** The job pauses for as long as its clock is slow, at most a minute for each such run, and prints nothing of it.
