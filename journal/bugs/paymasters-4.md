# paymasters-4: a waiver of the hold `000417` covered its later post, and `417` was paid again

- **Found by** a model tester of the fixes to `tally bulk`.
- **Cause.** The ledger named the entry of the other spelling, and not that of the payment.
- **Fix.** Version 5 names the newest note that may be it. Under `--checked-before` the sender excuses no such entry.
- **Test.** `TestAWaiverOfAHoldDoesNotCoverItsLaterPost`.
