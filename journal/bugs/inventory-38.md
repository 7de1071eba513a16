# inventory-38: two wrong clocks move log time for good

Open. One fix was tried, and taken out again.

- **Found by** a model's review of the project's stated limits.
- **How it shows.** Two voters are started with their clocks an hour ahead. Log time follows, which ends holds, though the third voter has run all the while.
- **Cause.** The current time is the median, and a voter doubts only a step that it sees itself, for five minutes.
- **What was tried.** A clock that had shown a new tail's time, and had run on since, was a keeper. While the median was over 15 s ahead of one, values carried the keeper's time.
  That ended the case above, in 16 runs of 16. But it let one wrong clock stop all payments ([weighers-1](weighers-1.md)), which is inside the fault model.
- **What is left.** A keeper whose host was paused with its clocks looks just like a right one beside two that leap. And with no keeper, two wrong clocks look like an outage.
  So the next attempt should ask an operator or the notaries' clocks, or let log time leap and hold back only the end of holds.
- **Test.** `TestTwoClocksThatAreWrongAtAStartDoNotMoveLogTime` in `internal/testing/alarms` is expected to fail.
