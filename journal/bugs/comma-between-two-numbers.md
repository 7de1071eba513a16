# comma-between-two-numbers: a stray comma in a reference made up for a lost row

- **Found by** the model that wrote the check of commas, which left it open. A model tester showed it on a cluster.
- **How it showed.** Under `from,to,reference,amount,memo`, the row `100,200,INV-1,1200,5.00` was meant to pay 5.00. A row of 1,195.00 was lost, so the total fitted, and 1,200.00 was paid with exit code 0.
- **Cause.** A lower reading was passed over if its comma neither grouped digits nor marked decimals, so that fewer honest files were refused.
- **Fix.** The exception is gone. That costs refusals: 670 of the typist's 20,000 honest files, or 3.35%, in place of 3.0%.
- **Test.** `TestASlipThatMakesUpForALostRowIsRefused`.
