# inventory-75: five tests skipped themselves on a stall

Fixed. The fault was the tests'.

- **Found by** a model tester, by reading.
- **Cause.** The four tests of a file on a slow line skipped if the line had been silent for the job's patience, which a stall of the product causes too. `TestASignalThatComesTwiceAtOnceLetsASubmitReport` skipped if its signals were a second apart.
- **Fix.** They never skip, and a failure says how long the silence or the signals took. The two whose limits are under 5 s run before the package's parallel tests start, so that those cannot starve them. No limit changed.
- **Cost.** The package's tests take about 20 s longer.
