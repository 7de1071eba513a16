# factors-10: the fifth release's `tally bulk` exited 3 for good after the upgrade

- **Found by** a model tester.
- **How it showed.** Where the ledger lacked notes, it blamed the voters and asked to be run again.
- **Cause.** Its runs do not say what was compared, so they were `too_old`, which it retries.
- **Fix.** Such a run is `denied`, which it takes as final. A new code would have broken its readers. Letting the run through would bring back the search that is cut short unnoticed.
- **Test.** The first step of `TestARunIsRefusedIfItsComparisonLeavesAGap`.
- **Cost.** Such a sender must be upgraded before `tally upgrade finish`.
