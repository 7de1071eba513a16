# castellans-4: an archive that has lost its end gets no new packs

Fixed where some node or [the archive itself](../hashes-apart-from-packs.md) has the roots of the lost packs. If they are nowhere, the wait for a give-up is a stated limit.

- **Found by** a model tester.
- **Showed** when the archive went back to a copy that lacked packs which every node had pruned. The voters saved none of the later packs that they held, and the alarm did not say so. Nothing was lost, since nobody pruned.
- **Cause.** Each head repeats the summary of the pack before, so `Archive.Save` gives `ErrNoStart` until that pack is back or given up.
- **Fix.** `Archive.SaveAfterLoss` rebuilds that summary from the heads that are left and the kept roots, and checks it against the node's own trees. So it writes nothing after another history's packs.
  The archive is then one with a hole in the middle, which nodes knew how to handle. `Save`, `Compare` and the rule for deleting are unchanged, and the first seal after the loss is dated, for a later give-up.
  A node whose log starts inside the lost pack saves its whole packs, and counts none as archived.
- **The limit.** If neither the archive nor any node that can be called has those roots, saving waits, and `archive_incomplete` says so.
  A stand-in for the summary, as after a give-up, was weighed and not built: with it, nothing shows that the packs which are left are of this history.
- **Tests.** `TestAnArchiveThatHasLostItsEndGetsTheLaterPacks` also demands the very bytes that were lost, and that nothing is pruned. `TestVotersSaveOnInAnArchiveThatHasGoneBackToAnEarlierCopy` has real processes. Both were seen to fail without the fix.
  The rest of `internal/retention/afterloss_test.go` covers a log that starts inside the pack, another history, and a late give-up.
  `TestAnArchiveThatHasLostItsEndGetsTheLaterPacksWithNoNodesRoots` deletes the node's roots, and `TestTheAlarmSaysThatALostEndStopsTheSavingUntilItIsGivenUp` the archive's too.
- **Cost.** A node that does not know a lost pack's ids writes heads that admit any id there. Those are sound, and are written again once the pack is back.
