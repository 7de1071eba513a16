# second-2: the rest of a file from before the switch was paid twice once its other payment was forgotten

Partly fixed: `--new` is taken at its word, also if it is only left over from the first run. The ledger's answer does not tell what it forgot since the switch from what came before, so the command cannot insist on `--again`.

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** A file was interrupted under rules 1. Its 56 unpaid lines were paid from a new file after the switch, and forgotten. The first file, run again with no flag, paid them again with exit 0.
- **Cause.** The command vouched for the lines that were left by itself, and so for all that had been forgotten up to that run.
- **Fix.** Only the user vouches. Without `--new` the run stops, and names the lines to look for.
- **Test.** `TestTheRestOfAFileIsNotPaidUnaskedOnceLinesAreForgotten`. Two earlier tests of the hand-over now pass `--new`.
- **Cost.** Finishing any such file takes `--new`.
