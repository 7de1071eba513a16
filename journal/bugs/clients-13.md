# clients-13: a `Quick` machine with slow commands raised `machine_stuck`

- **Found by** a model tester of the clients.
- **How it showed.** A learner that caught up raised the alarm three times, and refused reads.
- **Cause.** For such a machine, only a block's first index was noted, and in a replay none.
- **Fix.** Every entry is noted, for every machine.
- **Test.** `TestTheAlarmOfAQuickMachineNamesTheEntryThatHangs` in `internal/replica`.
- **Cost.** One atomic store for each entry. `BenchmarkAccept` with blocks of 200, old and new in turn on four busy shared cores: 2.80, 2.82 and 2.98 µs an entry before, and 3.09, 3.08 and 2.70 after. So up to 10%, which is also the noise.
