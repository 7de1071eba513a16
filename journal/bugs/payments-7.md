# payments-7: after one bulk file, a plain open of a high number was denied

Partly fixed: an earlier release's `tally open` or Go client, and a program that encodes the open itself, are still denied unless they name the owner.

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** After any bulk file, `tally open` and `LedgerService/Open` of a number at or above 2⁶³ gave `denied`.
- **Cause.** Those bytes are how the second release's `tally bulk` claims a file, which [money-10](money-10.md) denies. Only the memo tells the two apart, and a state machine never sees it.
- **Fix.** The command, bulk lines with ids, `LedgerService` and `Client.Book` name the owner, by `ledger.NameOwner`. Such an open no longer makes the name's files need `--new` either, unless it was made before the switch.
- **Test.** `TestANameThatHasSentAFileOpensHighNumbers`, `TestAnOpenOfAHighNumberIsNotTakenForAFilesClaim`.
- **Cost.** Such an open has other bytes. `tally open --id` of one that an earlier command saved gives a clash.
