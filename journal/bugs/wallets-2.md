# wallets-2: a killed and resumed file never said that it could not compare all earlier payments

- **Found by** a model tester of the last fixes to bulk files and the ledger.
- **How it showed.** A bill that was paid by hand, 1,100 movements before, was paid again with no word of warning.
- **Cause.** Only the summary said so, which a killed run never prints. The next run reads only the payments since.
- **Fix.** The run also says so on standard error, before its first line. The payment itself is still missed: that is [K14](K14.md).
- **Test.** `TestARunSaysBeforeItsFirstLineThatItCouldNotCompareAll`.
- **Cost.** A terminal shows the sentence twice. The resumed run's `partly_compared` covers only its own search.
