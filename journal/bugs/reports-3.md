# reports-3: a brief leap of two clocks ended every hold, and froze log time

- **Found by** a model tester of users' reports.
- **How it showed.** Clocks were ahead for seconds. Holds of days ended at once, and log time then stood in the future with no alarm.
- **Cause.** Log time took any leap of the median, for good.
- **Fix.** Each voter holds back a step of its own clock for five minutes, with `clock_stepped`, unless a peer's clock shows the same time (`consensus/clock.go`). Steps back are held too, or entries would be dated early. Clocks that are wrong at a start cannot be told from a long outage; `log_time_ahead` then says so.
- **Test.** `TestTwoClocksThatLeapDoNotMoveLogTime` and `TestLogTimeInTheFutureRaisesAnAlarmUntilItComes` in `internal/testing/alarms`, and the tests in `consensus/clock_test.go`.
- **Cost.** A true step of all three clocks takes five minutes to be followed, and new ids may be refused meanwhile. No new message.
