# castellans-4: an archive that has lost its end gets no new packs

Open.

- **Found by** a model tester.
- **Showed** when the archive went back to a copy that lacked packs which every node had pruned. The voters saved none of the later packs that they held, and the alarm did not say so. Nothing was lost, since nobody pruned.
- **Cause.** Each head repeats the summary of the pack before, so `Archive.Save` gives `ErrNoStart` until that pack is back or given up.
- **Why it is open.** No fix was tried. It would write heads on a stand-in for a pack that may come back, and the same check is what lets a node drop the end of that pack. That is too near to pruning a last copy for a small change.
- **Changed.** `archive_incomplete` now says that saving has stopped.
- **Tests.** `TestAnArchiveThatHasLostItsEndGetsTheLaterPacks` is expected to fail. `TestTheAlarmSaysThatALostEndStopsTheSavingUntilItIsGivenUp` was seen to fail without the new sentence, and shows that a give-up ends the stop.
