# record-9: `tally tail --until` that was stopped exited 0

- **Found by** a model tester, on the record of clients' requests.
- **How it showed.** An export that got SIGTERM ended early, with exit 0 and no word.
- **Cause.** Being interrupted is how a tail with no end ends, and that was applied to all.
- **Fix.** It exits 3 unless it reached the index, and names the next one.
- **Test.** `TestAnInterruptedCommandDoesNotPassForDone`.
- **Cost.** None.
