# almoners-3: a resumed file with references waits for an archive that hangs

Kept, as a cost of the fix of [pursers-1](pursers-1.md).

- **Found by** a model tester of that fix.
- **How it shows.** If the histories since the file began reach into the archive, the run exits 3 while that hangs. Its message names `--new`, which passes.
- **Why it stays.** To go on would pay lines that Tally could not compare, at any passing fault. Files without references stop in the same way. The manual and the changelog say so.
