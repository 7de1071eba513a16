# approved-after-a-close: a line could be approved after its batch was closed

- **Found by** a model tester, at 02f908de (row g of known-6).
- **How it showed.** By reasoning from two pages of the manual, one of which called a close final.
- **Cause.** A wait did not know its batch.
- **Fix.** From version 7 on a wait belongs to the last batch that sent it, and that batch's close refuses it. A wait from before the switch belongs to none until it is sent again.
- **Tests.** `TestFromVersion7OnACloseEndsItsBatchsWaits`.
