# purses-4: a resumed file's list of overlaps was incomplete, and its advice paid a line twice

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A resumed file listed one line that equalled a payment by hand. The advised `--again` also paid a line that another file had paid meanwhile, with exit 0.
- **Cause.** Once a file is begun, its lines without references are left to the ledger's check, which `--again` turns off.
- **Fix.** A run that is going to stop for an overlap lists those lines too.
- **Test.** `TestAnInterruptedFileThatStopsListsItsRememberedLinesToo`.
- **Cost.** Such a run asks for the keys of all lines that are left. Not measured.
