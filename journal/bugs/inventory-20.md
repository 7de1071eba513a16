# inventory-20: a slow line could fail a batch's query

- **Found by** a model tester.
- **How it showed.** By reading: its deadline ran out while the answer was arriving.
- **Cause.** It had a plain timeout.
- **Fix.** Queries wait as histories do (`Reader.WithPatience`).
- **Test.** `TestAFileWaitsForAListOfPaidLinesThatIsStillArriving`. It was not run without the fix.
- **Cost.** A query may take ten times `--timeout`.
