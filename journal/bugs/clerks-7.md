# clerks-7: with an archive 50 ms away, `--skip-paid` never paid a refused line

- **Found by** a model tester of the clients and connectors.
- **How it showed.** A payroll of 2,000 lines had been pruned, and every retry exited 3. 9bca2f6 read no histories, and paid.
- **Cause.** A retry reads the payer's history back through the file. A node reads the archive entry by entry, so a long page outlasted `--timeout`.
- **Fix.** With `HistoryQuery.Patience`, as in [clerks-2](clerks-2.md), the request has `hurry`, and a node answers after a second with what it has.
- **Test.** `TestAHistoryWithPatienceTakesPagesThatEndEarly`.
- **Cost.** The retry still takes a round trip to the archive for each movement: 107 s for the tester's file, against 0.4 s at 9bca2f6.
