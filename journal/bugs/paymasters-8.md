# paymasters-8: the issuer's line repeated an open of version 4 for another owner

- **Found by** a model tester of the fixes to `tally bulk`.
- **Cause.** An open was taken to credit an account that its sender may read.
- **Fix.** The issuer's lines need a history.
- **Test.** `TestAnIssuersLineIsNotComparedUntilItsUnnotedOpensAre`.
