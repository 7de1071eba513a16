# tills-11: a payroll with ids that funded its accounts as it went stopped part-way

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** Each account was funded by one line, and paid 99 people in the next ones. Of 100,000 lines, 18% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** A credit never raised the funds that an account was known to have, so its debits went one at a time.
- **Fix.** The schedule counts on a credit or an open, up to the mandate. The debits wait for its result in any case. If it is refused, or was saved before the funds were read, they are read again and the rest of the chunk is planned anew.
  An owner whose balance could not be read was held to any mandate that it had given itself. Its funds are now unknown (`TestDebitsKeepTheirOrderWhenTheBalanceCannotBeRead`).
- **Test.** `TestDebitsTravelTogetherFromAccountsThatTheFileFunds`, `TestWhatAFilePaysInIsSpentTogetherUpToTheMandate`. The seeded `TestDebitsKeepTheirResultsWhetherACreditIsBookedRefusedOrWasSavedBefore` fails without either reason to plan anew.
- **Cost.** One more barrier for a chunk that counts on a credit. The tester's file took 4.1 s, and 2.6 s with the command of 9bca2f6 in the tester's run (one run each).
