# wrong-currency: `$12.50` paid 12.50 EUR

- **Found by** a model's review of the defaults.
- **How it showed.** The file was paid with exit 0. And a file of whole euros without `--decimals` paid a hundredth.
- **Cause.** The reader dropped any currency sign, and knew no asset.
- **Fix.** Each row is read in its accounts' asset, with that asset's decimal places. See [the design](../files-by-reference.md#assets).
- **Tests.** `TestAnAmountIsReadInTheAssetOfItsAccounts` and `TestAFileIsPaidInItsAccountsCurrencyAndUnit`.
