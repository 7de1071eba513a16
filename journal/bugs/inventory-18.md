# inventory-18: an owner's first comparison held up all commands

- **Found by** a model's measurement: 270 to 360 ms with a million noted payments, on a busy host.
- **Cause.** Notes of payments by hand were indexed only when their owner first compared a line, and again after each restore.
- **Fix.** Each block of 64 is indexed as it fills, and a restore indexes all.
- **Test.** `TestAFirstComparisonFindsNoBacklogOfNotes` failed without the fix.
- **Cost.** Every payment by hand now bears its share of that work, about 0.3 µs by that measurement, and its removal. The index is always in memory. Not measured again.
