# linesmen-2: a failed disk raised no alarm at a start, or on a notary

- **Found by** a model tester of the fix of [last-alarm-1](last-alarm-1.md).
- **How it showed.** A node whose write failed while its store opened, and a notary whose write failed, exited with the right error and logged no `disk_failed`.
- **Cause.** Only an open store raised it.
- **Fix.** So does a store that cannot open because a write or sync failed, and a notary that stops, or cannot start, for its disk. A full disk still does not.
- **Tests.** `TestADiskThatFailsWhileItsStoreOpensRaisesTheAlarm` fails each operation of an opening in turn. It and `TestANotarysDiskThatFails` failed without the fix. The tester's script now passes.
- **Cost.** None.
