# second-1: a payroll with ids and a few holds stopped part-way for good

Partly fixed: after any other command that is no transfer or open, such as legs, the chunk's later debits still go one at a time.

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** With one hold in each 100 of 100,000 lines, under 40% were paid before the ids expired.
- **Cause.** The known funds were dropped at every line that is no transfer or open.
- **Fix.** A hold counts against the funds like a debit, and they stay known. The tester's script pays all in 8 s.
- **Test.** `TestDebitsTravelTogetherAfterAHoldWhileTheFundsCoverThem`.
- **Cost.** None.
