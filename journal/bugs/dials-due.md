# dials-due: a state machine's time near the largest made two voters log the time without end

- **Found by** a model tester of the core, by reading. It was not run on processes.
- **Cause.** Each seat added its delay to the machine's `Due`, which overflowed.
- **Fix.** The delay is taken from the log's time instead.
- **Test.** `TestWorkAtTheEndOfTimeIsDueAtNoSeat`, which failed without the fix.
- **Cost.** None.
