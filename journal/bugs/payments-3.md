# payments-3: the switch turned the rest of a running file into `too_old`

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** A name had once sent a file of notes. Its payment file ran across `tally upgrade finish`, and about 297,000 of 300,000 lines were listed as unknown.
- **Cause.** The switch raised the floor of every name with a claim, and a file that version 2 began takes any change of floor for lines that it has not seen.
- **Fix.** The switch notes its time in a field of its own, which only new files must vouch for. A begun file stops only if a claim is newer than its beginning. That time is now noted for names that had a floor too, whose `--new` had covered too little.
- **Test.** `TestAFileGoesOnAcrossTheSwitchIfNothingIsForgotten`, `TestTheSwitchStopsOnlyAFileThatAClaimMayHaveOverlapped`.
- **Cost.** Eight spare bytes of a name's row, from version 3 on.

# A later bug of this name: a partial post was paid again by a file

- **Found by** a model tester.
- **How it showed.** A hold of 250 was posted for 200, and a line of 200 was paid too.
- **Cause.** Only the held amount was noted. The amount of an open was not noted either.
- **Fix.** `ledger/same_payment.go` says what each command pays, for the ledger and the sender. Posts and opens under version 4 are looked for in histories.
- **Test.** `TestAPaymentStopsTheSameLinesWhetherOrNotItIsNoted` failed without the fix. The unchanged script and its control pass.
- **Cost.** A note for each post and funded account. After an upgrade, an owner that may have made either reads its earlier history for each new file.
