# mirrors-10: a node whose machine's factory hung at a start passed `/livez` for good

**Found by** a model tester of the fixes to the client.

**How it showed.** The probe passed after 65 s, and SIGTERM did not end the node. The fix of [probes-1](probes-1.md) had caused the first.

**Cause.** The factory was the one call into the machine that nothing watched.

**Fix.** It is watched like `Restore`, and so raises `machine_stuck` after 30 s.

**Test.** `TestAFactoryThatHangsAtAStartRaisesTheAlarm` in `internal/replica`.

**Cost.** A factory that takes over a minute fails `/livez`.
