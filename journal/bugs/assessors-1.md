# assessors-1: a bit that flipped in an idle account was served as confirmed

- **Found by** a model tester of the core. e0dc65d7 has it too.
- **How it showed.** One bit of a balance was flipped in a node's memory. After 20 s of state hashes the node still gave that balance over JSON, with no alarm. The Go client refused it.
- **Cause.** A state hash reads only rows that were written, and a read compared no row with its hash.
- **Fix.** Every row that a read takes from a state hash is checked against it. One that differs is refused, and hashed again at the next checkpoint, so the node is outvoted as for any wrong state. Each checkpoint also hashes 1,024 further rows of each table in turn.
- **Test.** `TestABitThatFlipsInAnIdleRowIsNeverProvedAndChangesTheHash` in `internal/state`, which failed without the fix. The tester's script takes no refusal for an answer, so it ran as a copy that does.
- **Cost.** A proof for each row that is read without one, and those hashes.
- **What is left.** One node's `Query` or unproved read can show the row until its turn comes. So can any read of a row whose copy is hit in the second between its write and the next state hash. The fault model has neither.
