# A resume that was given up broke the notaries' roll calls for the rest of the epoch

- **Found by** a model tester, who interrupted `tally resume --notary` between its warning and its first appointment. [The lease's design](../a-notary-that-was-away.md) had foreseen it by reasoning.
- **How it showed.** The command said "Nothing was changed". The old notaries came back, and waited for the warned seat. A plain `tally resume` let the log go on in the same epoch, and the next reboot of a notary then left its voter out.
- **Cause.** A warning counts its epoch as over, and nothing ended that epoch.
- **Fix.** A voter asks its notary for the epoch every 2 s. If the log goes on in one that the notary counts as over, it asks for a new key, which ends it. The command says that a notary may have been warned, and that it must be run again.
- **Not chosen.** To take the warning back would be unsafe, since a second command may have gone on to rely on it. So the old notaries' return still takes one `tally resume`, which is the known issue `abandoned-resume`. The tester's script shows only that now.
- **Test.** `TestAWarningOfAResumeThatWasGivenUpHoldsUpNoLaterRollCall` in `internal/ops/operator`.
