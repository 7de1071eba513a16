# tylers-4: the log named the next notary too soon

**Found by** a model tester of the fixes of drills-4 and forks-13. No release had it.

**How it showed.** A voter lost its disk amid a change, and a later power cut needed a resume.

**Cause.** The appointment was logged at once, so the voter asked a notary that knew nothing of its listed key.

**Fix.** It is logged only once the voter has left its former notary.

**Test.** `TestAChangeThatCannotBeginIsNotLoggedAndIsTakenBack` in `internal/ops/operator`.

**Cost.** A disk that is lost between the listing of the key and that entry meets the same from the other side, and returns to the old notary.
