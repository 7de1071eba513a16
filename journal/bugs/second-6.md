# second-6: `--skip-paid` left out the refusals from before the switch

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** A file had one overdraft before the switch and one after. The advised `--skip-paid` paid the second, and reported the first as refused although it had not sent it.
- **Cause.** A retry follows the ledger's chain of refusals, which lacks the lines that went by ids.
- **Fix.** Such a file is treated like any that went by ids: `--skip-paid` is not advised and retries nothing, and the advice is to put the refused lines in a new file. The tester's script passes because the flag is no longer advised.
- **Test.** `TestNoRetryIsAdvisedOrMadeThatLeavesOutRefusalsFromBeforeTheSwitch`, which follows the advice.
- **Cost.** The user makes that file.
