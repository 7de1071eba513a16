# answers-2: a resend was refused, and the first try was booked afterwards

- **Found by** a model tester. A transfer ended as unknown. Under a new id it was refused, and its reference was "not booked". Then the paused voter that held the first try woke and booked it.
- **Cause.** The ledger kept nothing of a refusal, so only an id settled a try. `Book` had no way to send an id again.
- **Fix.** Version 5 keeps each refusal under a reference (`ledger/refusals.go`), and a try with an older id is `displaced`. Older means than the refused id or the log's time of the refusal, whichever is later.
  A refusal that is dropped, after a day or beyond 131,072 of one owner, raises a floor for all that owner's references. `Client.BookAs` sends a try again under its id.
  A new code would have been clearer, but the fifth release cannot decode one.
- **What it cannot cover.** Two tries with no reference are two payments. A first try whose id is dated after the refusal, by a clock that is ahead by more than the time between the tries, looks like a later one.
  That is still open, and `TestARefusalEndsAnEarlierTryFromAHostWhoseClockIsAhead` shows it. No small fix was found: the log holds nothing else that tells the two apart,
  and to displace every id that a fast clock could have made would refuse honest tries after each refusal. A try would have to name the refusal that it follows, which changes the commands.
  "Not booked" is a read, and ends no try. The messages say so.
- **Tests.** `TestARefusalUnderAReferenceEndsItsEarlierTries`, `TestARefusalThatIsDroppedStillEndsItsEarlierTries`, `TestABookingThatFailsIsNotOKAndItsIDSettlesIt`.
- **Cost.** 32 bytes and two index entries for each refusal. A sender whose clock is slow must wait that long, at most a minute, before it tries a refused reference again.
