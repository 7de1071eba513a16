# hearing-1: a voter asked the archive only once in a standstill

**Found by** a model tester of the voting rules, by reading.

**How it showed.** In a unit test only: one request fails, and the voter does not hear the archive's newest seal until its log moves.

**Cause.** A failed request counted as an answer.

**Fix.** It asks again, 0.7 s after each failure. Two voters still go on without an answer.

**Test.** `TestTheArchiveIsAskedUntilItAnswers` in `internal/node`.

**Cost.** More requests while both the log and the archive are down.
