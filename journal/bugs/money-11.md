# money-11: a command at the end of an outage was dated at its start

- **Found by** a model tester of the handling of money.
- **How it showed.** An expired hold was posted, a new one ended early, and a payment landed in an earlier statement.
- **Cause.** A command took the last certified time, however old.
- **Fix.** A voter holds clients' commands back until its first barrier has passed, and while the certified time is over 750 ms older than they are (`replica/timeliness.go`). One new certificate is not enough, since it may be of a slot from before the outage. Nor may a clock be trusted: the lag is measured against the least seen so far, on both the wall and the monotonic clock, and two barriers reset that, so a wrong clock stops nobody.
- **Test.** `TestACommandThatEndsAnOutageOrAQuietSpellIsNotDatedBeforeIt` in `internal/replica`, and `TestCommandsWaitForATimeAndAVotersOwnEntriesDoNot` in `internal/voter`.
- **Cost.** The first commands after a start or an outage wait one to three round trips more. While a slot takes over 750 ms, every command waits for the excess. Not measured.
