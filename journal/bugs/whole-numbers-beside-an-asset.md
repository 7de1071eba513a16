# whole-numbers-beside-an-asset: a script of the last release paid a hundred times over

- **Found by** a model that ran one script on 8b2565ed, and again after the upgrade and `tally asset EUR --decimals 2`. It was never released.
- **How it showed.** A file opened an account in EUR with 5000 and paid it 250. The balance was 5250 before, and 525000 after, with exit 0. An export in cents with a `currency` column was paid in euros too.
- **Cause.** A row that named its asset counted as showing the unit of all the file's amounts. But an open has always had to name its asset.
- **Fix.** Only decimal places or a sign show the unit, as in `tally transfer`, where `--asset EUR` does not make `250` mean euros either.
- **Test.** `TestAnAmountIsReadInTheAssetOfItsAccounts`.
