# archive-unread-at-founding: a successor dropped what the archive had gained since the fencing

- **Found by** a model tester of the operator's tools at 02f908de (t-ops-2).
- **How it showed.** The survivors held 6,070 entries. The archive's newest objects were put back after the fencing, up to 16,384. `found` exited 0, and inherited 6,070.
- **Cause.** If every survivor's look at the archive showed nothing past the log, `found` did not look itself.
- **Fix.** It always reads the archive. The survivors' look stands in only if that fails, and `found` then says so.
- **Test.** `TestFoundReadsTheArchiveAsItIsNowAndNamesPacksThatLackTheirSeals`.
