# sextons-5: voters pruned entries that they had just seen damaged in the archive

**Found by** a model tester.

**How it showed.** An S3 server acknowledged every upload of one part, and stored it spoilt. All voters pruned, with no alarm.

**Cause.** The comparison before a prune wrote a differing object again, and took that write for a read.

**Fix.** It reads what it has written, and fails if that differs.

**Test.** `TestAWriteThatDoesNotReadBackIsNoCopy` in `internal/retention`.

**Cost.** One more read of a mended object. While the fault lasts, each voter uploads it again at every step.
