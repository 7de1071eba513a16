# liars-2: a proved statement held a learner's text

**Found by** a model tester, on real processes of e0dc65d7 beside a mock learner.

**How it showed.** A row of a table that does not exist was saved under any name. A short one verified, and a long one spoilt the file.

**Cause.** An unknown table counts as empty, and rows that nothing read were allowed.

**Fix.** Every row of an account's proof must be read, online and in a file. Three other fields that were saved unchecked are refused too, by reading: an attachment beside its hash, a salt with no line, and an entry before index 0.

**Test.** `TestNoEditedStatementVerifies` fails on e0dc65d7.

**Cost.** None.
