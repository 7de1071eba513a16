# record-1: a command after a quiet spell was dated before it

- **Found by** a model tester of clients' records of requests.
- **How it showed.** With no fault, one call of a burst got the time of the last activity, so its hold ended at once.
- **Cause.** The time entry was handed to one caller outside the intake's lock. Another could overtake it, and a refusal lost it.
- **Fix.** The intake adds it under its own lock, after it has accepted the command (`voter/dating.go`). While the logged time is half a second behind, every batch brings it, so a lost batch does no harm.
- **Test.** `TestTheTimePrecedesEveryCommandOfABurstThoughTheFirstIsRefused` in `internal/voter`.
- **Cost.** A few more time entries in the first round trip after a quiet spell.
