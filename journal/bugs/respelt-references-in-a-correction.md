# respelt-references-in-a-correction: a corrected file paid its paid bills again

- **Found by** a model tester, at 02f908de (reports-139).
- **How it showed.** A spreadsheet saved `3/2027` as `Mar-27`, and the corrected file paid that bill a second time.
- **Cause.** Nothing tied a file to the batch that it corrects.
- **Fix.** The sender compares a new file with each unfinished batch that is recent or shares a reference. See [the decision](../a-file-and-its-correction.md).
- **Tests.** `TestACorrectedFileDoesNotPayAgainUnderAChangedReference` and the others in `correction_test.go`. The careless clerk's last file, whose references are right, now names the batches that it does not correct.
