# money-9: lines were paid twice once they were forgotten

- **Found by** a model tester, on the paths of money.
- **How it showed.** (a) An interrupted file paid a line that another had booked meanwhile, once that was forgotten. (b) `--skip-paid --new` paid the file's own forgotten lines.
- **Cause.** (a) The file that was begun last was taken to be safe. (b) Payment was inferred from contents.
- **Fix.** (a) The ledger counts each name's booked lines, and a line is `too_old` if another file's may have been booked and forgotten since its own began. The command stops before that, and `--new` does not waive it. (b) As money-7. See [bulk-files.md](../bulk-files.md).
- **Test.** `TestALineIsNotBookedIfAnotherFileMayHaveBookedItUnseen`, `TestForgettingNeverHasALinePaidAgain`.
- **Cost.** A file that version 2 began needs `--again` to go on once anything of its name's has been forgotten since. Speed not measured.
