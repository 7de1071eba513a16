# tills-4: lines that were paid by `tally legs` were paid again

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** Two refused lines were paid together as legs, and `--skip-paid` paid them again with exit 0. So did a retry of legs of which one had been paid by `tally transfer`.
- **Cause.** Legs were compared only with legs.
- **Fix.** In a history a leg is the same payment as an equal transfer. Before a file is begun one command must have all the transfers of the other; afterwards one is enough.
- **Test.** `TestALegIsTheSamePaymentAsAnEqualTransfer`, and the seeded clerk, who now also pays by `tally legs`.
- **Cost.** More files that repeat an amount on purpose need `--again`.
