# tills-3: a collection from over 256 customers repeated a payment

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** The 280th customer had just been debited by hand, and paid again with exit 0.
- **Cause.** A line was not looked for at all once 256 debited accounts were listed, though the one credited account showed it.
- **Fix.** Every line is looked for in whatever is read. A debited account past the limit counts as unread, so its credited account is read.
- **Test.** `TestACollectionFromManyAccountsIsLookedForInTheCreditedOne`.
- **Cost.** A file that debits over 256 accounts reads up to 256 more. Not measured.
