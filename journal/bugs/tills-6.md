# tills-6: an interrupted file with ids repeated a line of its open chunk

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A line whose id was recorded and not sent was paid from another file. The resumed run paid it again, with exit 0.
- **Cause.** Recorded lines were taken for sent, and not checked.
- **Fix.** Every line of a chunk that is not done is checked, and dropped only if its id is in the log. Since such a line cannot be taken out, the advice is a new file with the same ids.
- **Test.** `TestALineWhoseIDIsRecordedIsCheckedUntilItIsSaved`.
- **Cost.** Up to 4,096 more keys in a resumed run's query.
