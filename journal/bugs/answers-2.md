# answers-2: a resend was refused, and the first try was booked afterwards

**Ended in version 6 of the ledger,** where [a retry names its refusal](../a-retry-names-its-refusal.md). `TestARefusalEndsAnEarlierTryFromAHostWhoseClockIsAhead` passes. The notes below are of version 5.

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

## A second attempt, which was not kept

A model tried three changes, each alone, on the ledger in one process. Each met the expected failures and three senders, which retry a refused reference under new ids once the funds are there.
The figures are the retry that is booked, out of at most 1,000.

| change | its expected failure | a right clock, each second | 5 s slow, each second | two right clocks in turn, each try 300 ms on its way | what else breaks |
|---|---|---|---|---|---|
| none | | 1 | 5 | 2 | |
| A refusal displaces ids up to a minute past the log's time | answers-2 passes | 60 | 65 | 402 | Every refused reference is barred for a minute. Four tests of the next try fail. |
| A `displaced` try counts as a refusal | scriveners-2-displaced passes | 1 | never | never | Each try displaces the next, on right clocks too. |
| A denied id counts only up to the log's time | scriveners-2-ahead passes | 1 | 5 | 2 | A holder on a fast clock has its earlier try booked after a denial, which is scriveners-2 again. |

Each trades its bug for one that plainer use meets, or for a wrong payment. The reason is the same. A try with the id time T that arrives just after T may be an old one from a fast clock, or a new one from a right clock.
Both have the same bytes, and a paused voter reads both from its socket at the same moment. The released manual promises that the second "is judged afresh". So no rule of the ledger serves both, for commands as they are sent today.

**A try that names the last refusal it has seen** was designed, and not built. It is still the way to a fix, for senders that use it:

- A try that names nothing must still be judged by its id's date, or no released program could ever retry. So the first try must say that it has seen none, and all three bugs stay for those programs.
- A new process has seen nothing. If it learned the refusal from a `displaced` result and sent again by itself, so would the waiting first try, which is this bug again. It must read the refusal before it sends: a barrier for each payment with a reference, and no such payment is taken while the log stands.
- What it read is part of the command, so a resend by `--id` or `BookAs` would need it too, or its bytes differ. Putting it in the id's time avoids that, but `NewID`, `tally id` and callers of the API make ids with no cluster at hand.
- The fifth release cannot decode a new command, so its histories would fail on most payments.

None of this shows that no system could do better, so the three stay known issues.
