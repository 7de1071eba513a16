# purses-7: a killed payroll with ids, run again at once, could stop for good

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** An account had just enough for 4,000 lines, and the run was killed after half. At a round trip of 12 ms the next run paid a quarter of the file before the ids expired.
- **Cause.** The saved debits were taken from funds that already lacked them, so as many went singly.
- **Fix.** A resumed chunk whose funds hold a debit back looks its ids up, and the saved lines fetch their receipts first. See [purses-8](purses-8.md).
- **Test.** `TestDebitsThatAnEarlierRunSavedAreNotTakenFromTheFundsTwice`. Only the tester's script covers the chunk that starts with a credit.
- **Cost.** Up to 4,096 look-ups in a resumed run.
