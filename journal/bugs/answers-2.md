# answers-2: a resend was refused, and the first try was booked afterwards

- **Found by** a model tester. A transfer ended as unknown. Under a new id it was refused, and its reference was "not booked". Then the paused voter that held the first try woke and booked it.
- **Cause.** Both answers read as final, though only an id settles a try. `Book` had no way to send an id again.
- **Fix.** A command's refusal, and a reference that is not found, say that an earlier try may still be booked. `Client.BookAs` sends a try again under its id.
- **Not changed.** The first try can still be booked, once, and the refusal still exits 4. So the tester's script, which looks only at those two, still reports it.
  To end that, the ledger would have to remember refused references, and refuse earlier ids under them.
- **Tests.** `TestARefusalLeavesAnEarlierTryOpen`, `TestABookingThatFailsIsNotOKAndItsIDSettlesIt`.
- **Cost.** One more line on standard error.
