# drovers-7: three small faults of the command

- **Found by** a model tester of the clients.
- **Showed** as `tail --unproved` with no mark in its text; `--json` printing no id before a command is sent; and a successor's `statement --until` taking any index.
- **Cause.** The first two were omissions. For the third the manual was unclear: only the index that a read starts at is a cursor.
- **Fix.** The tail says "Not proved" on standard error, and the manual says which index is checked.
- **Test.** `TestOnlyAnUnprovedTailIsMarked`. The tester's script failed before the fix, and passes.
- **Cost.** None.
