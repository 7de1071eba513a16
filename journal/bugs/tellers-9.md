# tellers-9: `tally batch cancel` exited 0

- **Found by** a model tester.
- **How it showed.** It printed the help, and left the batch open.
- **Cause.** The command did not use `parent`.
- **Fix.** It does.
- **Test.** `TestAFileIsPaidOnceUnderItsName`. The unchanged script and its control pass.
- **Cost.** None.
