# inventory-38: two wrong clocks move log time for good

Fixed under rules 6, by [the paced time](../paced-time.md). An earlier fix was taken out again.

- **Found by** a model's review of the project's stated limits.
- **How it shows.** Two voters are started with their clocks an hour ahead. Log time follows, which ends holds, though the third voter has run all the while.
- **Cause.** The current time is the median, and a voter doubts only a step that it sees itself, for five minutes.
- **What was tried.** A clock that had shown a new tail's time, and had run on since, was a keeper. While the median was over 15 s ahead of one, values carried the keeper's time.
  That ended the case above, in 16 runs of 16. But it let one wrong clock stop all payments ([weighers-1](weighers-1.md)), which is inside the fault model.
- **Fix.** Log time still leaps. Entries are dated, and holds end, by a time that running voters hand to each other.
- **Tests.** `TestTwoClocksThatAreWrongAtAStartEndNoHoldAndDateNoEntry` fails without the fix. It replaces the expected failure, which read the certificates' time. `TestOneClockThatIsLeftBehindRefusesNoCommand` holds weighers-1 off.
  The simulator checks after every step that no voter's paced time is ahead of the true one.
