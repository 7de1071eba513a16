# tills-2: a file with ids under a mandate stopped part-way if it had a few holds

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** With one large hold in each 100 of 100,000 lines, 18% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** The holder of a mandate asked only whether the funds covered the transfers and opens. Holds, legs and returns were then taken out of that sum.
- **Fix.** It asks for all that the lines can take.
- **Test.** `TestDebitsUnderAMandateTravelTogetherThoughHoldsTakeMore`.
- **Cost.** None. The tester's file took 17 s, as with the command of 9bca2f6 (one run each).
