# paymasters-2: the reference `Rent, February` was cut to `Rent`, and passed for paid

- **Found by** a model tester of the fixes to `tally bulk`.
- **Cause.** Only a remark was doubted for a space after its comma.
- **Fix.** A reference is too. A second model tester found that a no-break space still cut it, so other spaces count as well.
- **Test.** A case of `TestTextThatItsCommaHasSplitMovesNoNumberIntoAPayment`.
- **Cost.** `INV-1, rent` needs quotes, unless every comma of its row has a space.
