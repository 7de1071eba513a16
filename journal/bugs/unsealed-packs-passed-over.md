# unsealed-packs-passed-over: a successor dropped archived packs without a word

- **Found by** a model tester of the operator's tools at 02f908de (t-ops-3).
- **How it showed.** The archive had packs far past the survivors' logs, and lacked their seals, as an unfinished copy does. `found` exited 0, and a confirmed payment was gone.
- **Cause.** It looked only at seals.
- **Fix.** The fence and the founding also note where the packs end, and those entries are owed. The operator puts the seals back, or names the range.
- **Test.** `TestFoundReadsTheArchiveAsItIsNowAndNamesPacksThatLackTheirSeals`.
