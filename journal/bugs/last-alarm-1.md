# last-alarm-1: a node could stop for a failed disk without the alarm

- **Found by** `TestADiskThatFailsAWrite`, once, on an overloaded host. A model traced it.
- **How it showed.** The learner ended with the right error, and its log lacked `disk_failed`.
- **Cause.** The node and the store's watcher wake on the same signal. If the node closed the store first, the watcher ended without a look.
- **Fix.** Closing the store raises that alarm too, also for a failure in its last checkpoint. The other alarms describe a node that runs on, so they have no such race.
- **Test.** `TestADiskThatFailsJustBeforeItsStoreClosesRaisesTheAlarm` in `internal/storage/store` was seen to fail without the fix and pass with it.
- **Cost.** None.
