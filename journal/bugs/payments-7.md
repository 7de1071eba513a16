# payments-7: after one bulk file, a plain open of a high number was denied

Partly fixed: an open whose memo has just 41 bytes is still denied, if an earlier release or a program encodes it with no owner.
So the third release's `tally bulk` cannot start a file of only opaque lines once its name has sent another, unless given `--again`.
Its claim has the same bytes as the second release's, and to allow both would let that release pay a file twice.

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** After any bulk file, `tally open` and `LedgerService/Open` of a number at or above 2⁶³ gave `denied`.
- **Cause.** Those bytes are how the second release's `tally bulk` claims a file, which [money-10](money-10.md) denies. Only the memo tells the two apart.
- **Fix.** The command, bulk lines with ids, `LedgerService` and `Client.Book` name the owner, by `ledger.NameOwner`. For everybody else the ledger looks at the memo's length, which in a claim is always 41. It cannot look at the text, since thin learners lack it, and its hash covers a random token.
- **Test.** `TestANameThatHasSentAFileOpensHighNumbers`, `TestAnOpenOfAHighNumberIsNotTakenForAFilesClaim`, `TestOnlyAnOpenWithTheMemoOfAClaimIsTakenForOne`.
- **Cost.** Such an open has other bytes. `tally open --id` of one that an earlier command saved gives a clash. `machine.Step` has one more field.
