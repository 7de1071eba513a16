# drovers-4: `tally bulk` exited 1 after an outage that outlasted the horizon

- **Found by** a model tester.
- **How it showed.** It blamed the clock, and the same command then finished the file.
- **Cause.** Every expired id was taken for a wrong clock.
- **Fix.** The job begins another run. Only if a second new id for that expires too does it blame the clock.
- **Test.** `TestARunGoesOnAfterAnOutageThatOutlastsItsIDs`.
- **Cost.** None.
