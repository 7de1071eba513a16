# A learner whose host was suspended could be a witness for disks that it had copied

- **Found by** a model tester, [by reading](../testing-recovery.md). No real program has shown it, since `SIGSTOP` stops no clock and the test machine's host cannot be suspended.
- **How it showed.** In a test, a learner slept for an hour by the wall clock alone, and then took half an hour of log from restored voters. It was in no doubt, so it would have reported all of that as its own. The voters could then have started by themselves, and forked the log.
- **Cause.** `witness.Memory` measured a standstill by the monotonic clock, which stands still while the host is suspended. It measured a barrier's trip in the same way, so one from before the sleep could end a doubt.
- **Fix.** Both use `replica.Age`, which reads both clocks, as [the check for a suspension](suspended-learner.md) does. That check's own verdict would not do: it needs a gap of 5 s, and a standstill is 1.5 s.
- **Cost.** A learner whose clock is set over 1.5 s ahead is in doubt until one barrier has come back. Each block reads the clock once more, which was not measured.
- **What is left.** A host that stops both clocks, and takes a block before its wall clock is corrected, cannot tell. The known issue `restored-regions` names it. Nor can it tell a suspension in the few instructions between a look at the clocks and its use.
  A voter still gives the age of a learner's report by the monotonic clock. That matters only to a roll call that began before the voter woke. It was found by reading, and not changed.
- **Tests.** `TestALearnerIsNoWitnessForWhatItTakesAfterItsHostWasSuspended` and `TestABarrierFromBeforeASuspensionEndsNoDoubt` in `internal/recovery/witness`. Both failed without the fix.
