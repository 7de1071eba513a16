# ignored-asset: `--ignore-column currency` opened accounts in the wrong asset

- **Found by** a model that read the reader, and then tried it on a cluster. It was never released.
- **How it showed.** A file of opens had the columns `asset` and `currency`, and ignored the second, as 8b2565ed demanded. Its accounts were opened in the unnamed asset, for good.
- **Cause.** `currency` had become another name of `asset`, for the flag too.
- **Fix.** The flag names a column as the header spells it.
- **Test.** `TestIgnoringAColumnOfCurrenciesKeepsThatOfAssets`.
