# tills-5: a line that could move nothing stopped its file, and the advice then paid twice

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A booked invoice in a growing file equalled another file's line, so the file exited 4. With `--again` it was booked, yet exited 4 and advised new references for the invoices that were booked before. 9bca2f6 had paid such files.
- **Cause.** Nothing asked whether a listed line's reference was booked. `--again` was taken for a wish to repeat references.
- **Fix.** A line whose reference is booked, or whose id is saved, is dropped from every list of overlaps. Under `--again` booked references still give exit 4 ([purses-5](purses-5.md)), but the message says that they are paid.
- **Test.** `TestALineWhoseReferenceIsBookedStopsNoFile`.
- **Cost.** One query for each overlapping line with a reference or an id.
