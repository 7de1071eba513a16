# second-2: the rest of a file from before the switch was paid twice once its other payment was forgotten

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** A file was interrupted under rules 1. Its 56 unpaid lines were paid from a new file after the switch, and forgotten. The first file, run again, paid them again with exit 0. After a first fix it still did with its left-over `--new`.
- **Cause.** The rest's row begins only when it is sent, so `--new` covered all that was forgotten up to then. The ledger kept one time for lines that it had forgotten and lines that it never knew.
- **Fix.** Version 3 keeps the two apart, and `LostQuery` says whether a line of another file is forgotten. If so, or if the node cannot say, the run names the lines to look for, and only `--again` sends them.
- **Test.** `TestTheRestOfAFileIsNotPaidUnaskedOnceLinesAreForgotten`, `TestOnlyLinesThatTheLedgerHasBookedAreLost`. The tester's script passes, also with `--new` on its last run.
- **Cost.** Finishing such a file takes `--new`. It takes `--again` against nodes of the third release, and where the cluster passed through rules 2 and the name has sent another file since.
