# ledger-6: the exit code of `tally lookup` made a script pay twice, or never

- **Found by** a model tester, on the ledger and the command.
- **How it showed.** A command that was still on its way gave 4, as one that never will be saved does. A refused one gave 0.
- **Cause.** Every "not found" was exit 4, and the result was not looked at.
- **Fix.** It exits 5 while the command may still be saved, and 4 if it never will be or was refused. The messages advise the same `--id`.
- **Test.** `TestALookUpExitsAsTheSubmitWould`.
- **Cost.** Scripts see other exit codes.
