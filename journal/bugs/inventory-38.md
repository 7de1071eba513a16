# inventory-38: two wrong clocks moved log time for good

- **Found by** a model's review of the project's stated limits.
- **How it showed.** Two voters were started with their clocks an hour ahead. Log time followed, which ends holds, though the third voter had run all the while.
- **Cause.** The current time was the median, and a voter doubts only a step that it sees itself, for five minutes.
- **Fix.** A clock that showed a new tail's time and has run on since is a keeper (`internal/consensus/clock_keeper.go`). While the median is over 15 s ahead of one, values carry the keeper's time, also once it is unheard.
  A status has no spare field that the fifth release would pass over, so the mark is a nanosecond on the voter's round trip to itself.
- **Tests.** `TestTwoClocksThatAreWrongAtAStartDoNotMoveLogTime` and `TestTwoVotersThatStartTogetherWithWrongClocksDoNotMoveLogTime` failed without the fix. `TestAClockThatKeptLogTimeOutweighsTwoThatLeap`.
- **Cost.** After an outage, two voters that have both restarted wait up to 3 s for the third. A keeper whose host was paused with its clocks while the log stood holds log time back until its clock is set.
- **Still open** if no keeper is heard: the third is down, or has restarted too. The two then see exactly what they would after a true outage of that length.
  Only an operator or an outside clock could tell, and to wait for one would end the unattended start after a power cut. `TestTwoWrongClocksDoNotMoveLogTimeAfterAllVotersHaveStopped` is expected to fail.
