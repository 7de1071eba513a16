# second-5: a payroll with ids stopped part-way against nodes of the second release

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** 36,563 of 100,000 lines were paid before the ids expired.
- **Cause.** The funds were read by a query that those nodes do not answer, so every debit went by itself.
- **Fix.** They are read as a balance. The tester's script pays all in 2.4 s.
- **Test.** `TestAPayrollWithIDsTravelsTogetherToNodesOfTheSecondRelease`.
- **Cost.** A proof with each read, not measured.
