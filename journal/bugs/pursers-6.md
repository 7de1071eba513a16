# pursers-6: a pruned voter's word ends a look-up while the voters that hold all are away

Fixed: the look-up goes on until the voters can say, and files have no ids. See `TestALookUpOutlastsTheAbsenceOfTheVotersThatHoldAll`. The notes below are from before that.

- **Found by** a model tester of that fix.
- **How it shows.** One voter has pruned, and the other two restart while a resumed file's old ids are looked up. `tally bulk` exits 5 and says that a rerun will not help, but one does. Nothing is paid twice.
- **Cause.** The client stops at the first voter that answers, even if that one cannot say for certain.
- **Why it stays.** To wait for every voter would hold a `Submit` with no deadline for as long as one is dead, where it now returns `ErrUnknown`. Telling the two cases apart takes a new error in the public API.
- **Test.** `TestALookUpOutlastsTheAbsenceOfTheVotersThatHoldAll` in `client` is expected to fail.
