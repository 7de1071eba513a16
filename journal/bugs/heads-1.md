# heads-1: a damaged head in the archive could be passed over for any length of time

- **Found by** CI, where `TestWhatIsSpoiltBeforeItIsPrunedIsSavedAgain` failed once. It then failed in 2 runs of 100.
- **How it showed.** A head of a pack that the node still held was emptied. In 40 tries, finding it among five packs took from 1 to 19 checks.
  The test takes 12 steps. It failed if the last one found the damage, since the next would have mended it, and passed if none did. Nothing was lost: a pack is compared before it is pruned.
- **Cause.** Each check of a group read one head, drawn at random.
- **Fix.** The checks of a range take its heads in turn, from a random start. The newest group starts afresh whenever it grows.
- **Test.** `TestAsManyChecksAsThereArePacksFindASpoiltHead` in `internal/storage/archive` fails without the fix. The test that failed keeps its steps, and now also demands that the object is written again.
- **Cost.** A number in memory for each range, up to 16,384 of them.
