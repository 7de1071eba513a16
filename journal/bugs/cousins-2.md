# cousins-2: an old gap stops a successor if it was given up lately

Open: it takes the loss of the archive and of all three voters within about two horizons.

**Found by** a model tester of the successor's newest fixes.

**How it showed.** The archive was lost, and a range that ended six horizons before the log's end was given up. All voters were lost just after they had sealed the rest. The successor's voters raised `ids_missing`, and never voted.

**Cause.** A seal carries the voter's newest certificate, so `sealedBeforeIDs` goes by when the rest was saved again, not by the age of the gap.

**Fix.** None was tried. It needs another proof of the gap's age, and a wrong one would let a command be booked twice. The old seals went with the archive.
The ids that follow the gap prove nothing: the forgotten boundary moves only past ids that are in the log, so after a quiet spell an id of any age can follow a recent one.

**Test.** `cousins-2.py` in `internal/testing/knownbugs/testdata` is expected to fail.

**Cost.** None.

**Since then.** It has been ended at its cause: see [one rule for deletion](../one-rule-for-deletion.md).
