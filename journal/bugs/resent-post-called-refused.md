# A post that had paid exited 4 when it was sent again

- **Found by** a model tester.
- **How it showed.** `tally post ORDER-9 5.00 --id X` had paid. Once its entry was pruned and the archive was away, the same command exited 4, as for a hold that has lapsed.
- **Cause.** The ended hold no longer tells the amount's asset, so the command looks for an earlier try. It took any failure of that search for "none". `tally approve --id` did the same.
- **Fix.** Both exit 5 unless the earlier try is ruled out.
- **Test.** `TestAResentPostThatCannotBeLookedUpIsNotCalledRefused` in `internal/ops/cli`.
