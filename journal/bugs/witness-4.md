# witness-4: a restart during two moves stopped the log

**Found by** a model tester of the fixes to resume, marks and moves.

**How it showed.** Two voters were moved at once, and all three processes were killed and started again. Both movers came back unproven, and the log waited for `tally resume`.

**Cause.** Only a mover's memory said that its new key was its own. After a restart it took the listing of that key for another process's.

**Fix.** The mark names the pending key before it is asked for. A start on a disk that holds the marked write and that key takes it up, at once or when it is listed. A repeated move asks for the same key, since a proposal may still carry it.

**Test.** `TestTwoMovesSurviveARestartOfEveryProcessAtAnyMoment` in `internal/testing/sim`.

**Cost.** Format: the mark is 32 bytes longer while a move is unfinished. A voter that goes back to 9bca2f6 in that state starts unproven, as after a reboot.
