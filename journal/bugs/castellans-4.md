# castellans-4: an archive that has lost its end gets no new packs

Fixed where some node has the roots of the lost packs, as every node that pruned them does. Open otherwise.

- **Found by** a model tester.
- **Showed** when the archive went back to a copy that lacked packs which every node had pruned. The voters saved none of the later packs that they held, and the alarm did not say so. Nothing was lost, since nobody pruned.
- **Cause.** Each head repeats the summary of the pack before, so `Archive.Save` gives `ErrNoStart` until that pack is back or given up.
- **Fix.** `Archive.SaveAfterLoss` rebuilds that summary from the heads that are left and the kept roots, and checks it against the node's own trees. So it writes nothing after another history's packs.
  The archive is then one with a hole in the middle, which nodes knew how to handle. `Save`, `Compare` and the rule for deleting are unchanged, and the first seal after the loss is dated, for a later give-up.
  A node whose log starts inside the lost pack saves its whole packs, and counts none as archived.
- **Still open.** If no node that can be called has those roots, as in [inventory-36](inventory-36.md), saving waits, and `archive_incomplete` says so.
  A stand-in for the summary, as after a give-up, was weighed and not built: with it, nothing shows that the packs which are left are of this history.
- **Tests.** `TestAnArchiveThatHasLostItsEndGetsTheLaterPacks` also demands the very bytes that were lost, and that nothing is pruned. `TestVotersSaveOnInAnArchiveThatHasGoneBackToAnEarlierCopy` has real processes. Both were seen to fail without the fix.
  The rest of `internal/retention/afterloss_test.go` covers a log that starts inside the pack, another history, and a late give-up.
  The expected failure, now `TestAnArchiveThatHasLostItsEndGetsTheLaterPacksWithNoRoots`, and `TestTheAlarmSaysThatALostEndStopsTheSavingUntilItIsGivenUp` have one more step, which deletes the roots. Their assertions are the same.
- **Cost.** A node that does not know a lost pack's ids writes heads that admit any id there. Those are sound, and are written again once the pack is back.
