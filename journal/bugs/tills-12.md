# tills-12: a hold over 2⁶² from version 2 could not be posted in full

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** After `tally upgrade finish` the post gave `overflow`, and a smaller one would have ended the hold.
- **Cause.** The limit of [ledger-2](ledger-2.md) was applied to posts too.
- **Fix.** A hold's size is judged only when it is placed. A post still needs room in the credited balance.
- **Test.** `TestAHoldOfVersion2IsPostedWhateverItsSize`.
- **Cost.** While such a hold lasts, at most 366 days, its placer can compare the credited balance with amounts by `overflow`, as it could under version 2. The first post that fits pays over 2⁶².
