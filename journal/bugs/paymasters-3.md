# paymasters-3: `1,0825`, `US$1,350` and an ignored date let a wrong amount through

- **Found by** a model tester of the fixes to `tally bulk`.
- **Cause.** An ignored number had at most two decimal places and no letters, and any date vouched for the cells before it.
- **Fix.** Those numbers are joined too, and a date after an ignored column vouches for nothing. A second model tester found `USD1,0825` and `EUR1,5`, so now any comma between two digits may be part of a text.
- **Test.** A case of `TestTextThatItsCommaHasSplitMovesNoNumberIntoAPayment`.
- **Cost.** An ignored whole number before a whole amount and a numeric last cell needs a total, quotes or `--decimal-mark .`.
