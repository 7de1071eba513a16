# paymasters-1: `101,500` paid account 101 in a file that opened 101500

- **Found by** a model tester of the fixes to `tally bulk`.
- **Cause.** Only accounts that were open before the run counted.
- **Fix.** The file's own opens count too.
- **Test.** A case of `TestTextThatItsCommaHasSplitMovesNoNumberIntoAPayment`.
