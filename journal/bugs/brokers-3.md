# brokers-3: an unpaid line passed for an equal one that was paid and then taken out

- **Found by** a model tester.
- **How it showed.** January's rent was paid and February's refused. The paid row was deleted, and the same batch exited 0 with February unpaid.
- **Cause.** Memos were read only for lines that the present file has more than once.
- **Fix.** If the file is shorter than that of the batch's newest run, the memos of its paid lines are read. If putting back those that it lacks gives that run's digest, a line is named and nothing is sent.
- **Tests.** `TestAnUnpaidLineDoesNotPassForAnEqualOneThatWasTakenOut` and `TestAPaidLinesMemoMayChangeAsAnUnpaidLineIsTakenOut`.
- **Cost.** A run of a shortened file first reads the entry of each paid line with no reference: about 4 s for 50,000, on three cores that also ran the cluster.
- **Then left open.** With other edits too, the line still passes for paid. `TestAnUnpaidLineDoesNotPassForAPaidOneAmidOtherEdits` shows it.
- **The attempt.** A wider rule refused any edited file of an unfinished batch that lacked a paid line's memo. It stopped those cases with edits, and was taken out: it also refused honest changes of memos,
  which the manual allows and the checker's clerk makes in every run. The ledger keeps only a digest of a run's lines, and no list of the unpaid ones, which a whole fix needs.
- **Ended** by [a rule](../files-by-reference.md), which replaces the fix and the tests above. Every line has a reference, so no two are equal. See `TestALineWithNoReferenceOrAGuardedOneStopsItsFile`.
