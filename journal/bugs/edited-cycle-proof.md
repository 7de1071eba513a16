# A cycle's proof verified with an edited field

- **Found by** a model tester.
- **How it showed.** `settle_in` was changed from EUR to USD in an editor. `tally verify` printed legs in USD, and `tally settle` would have booked them without naming the asset.
- **Cause.** The file is a question with the nodes' answers, and the same answers prove other questions. The test of flipped bytes left the question out.
- **Fix.** The question carries its hash, in format 2, and `tally settle` names the asset that it pays in. That shows an edit, and not a forgery. A signature would add little, since any reader can have a true file for the other question. Files of format 1 still verify.
- **Test.** `TestACyclesFileProvesItsPositionsAndNoOthers` in `client`.
