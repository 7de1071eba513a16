# payments-3: the switch turned the rest of a running file into `too_old`

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** A name had once sent a file of notes. Its payment file ran across `tally upgrade finish`, and about 297,000 of 300,000 lines were listed as unknown.
- **Cause.** The switch raised the floor of every name with a claim, and a file that version 2 began takes any change of floor for lines that it has not seen.
- **Fix.** The switch notes its time in a field of its own, which only new files must vouch for. A begun file stops only if a claim is newer than its beginning. That time is now noted for names that had a floor too, whose `--new` had covered too little.
- **Test.** `TestAFileGoesOnAcrossTheSwitchIfNothingIsForgotten`, `TestTheSwitchStopsOnlyAFileThatAClaimMayHaveOverlapped`.
- **Cost.** Eight spare bytes of a name's row, from version 3 on.
