# runners-3: on pruned voters, a slow clock was not named

Ended by [named batches](../bulk-sender.md). See `TestAFileWhoseNewIDsHaveExpiredFailsAndNamesTheClock` and `TestAFileIsFinishedAfterItsIDsAndEntriesAreGone`. The notes below are from before that.

- **Found by** a model tester of the newest fixes of the client and of `tally bulk`.
- **How it showed.** With its clock 90 s slow, `bulk` exited 3 and `transfer` 5 at every run. With the whole log, a file by ids was told that a rerun would not help.
- **Cause.** The fix of [porters-6](porters-6.md) knew only `ErrExpired`, which pruned voters never give, and which a stop by ids hid.
- **Fix.** The client names the clock when voters refuse an id that is within the horizon by its own. A line whose new id has expired no longer counts as stuck.
- **Test.** `TestAnIDThatIsForgottenTooSoonNamesTheClock` in `client`, and `TestALineWhoseNewIDHasExpiredIsNotStuck` in `internal/ops/bulk`.
- **Cost.** None.
