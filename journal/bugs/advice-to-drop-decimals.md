# advice-to-drop-decimals: a refusal advised paying cents as euros

- **Found by** a model tester, at 02f908de (clearing-12).
- **How it showed.** `2500.0` with `--decimals 0` was refused with "leave --decimals out", which then paid 2,500.00.
- **Cause.** One message served every `--decimals` that differed from the asset's.
- **Fix.** `--decimals 0` takes `2500.0`, and says of other fractions to write whole numbers. Other values are told to send that asset's rows by themselves, since dropping the flag would change whole amounts in the unnamed asset.
- **Tests.** `TestAnAmountIsReadInTheAssetOfItsAccounts`.
