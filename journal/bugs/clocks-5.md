# clocks-5: one restart made a leap of two clocks permanent

**Found by** a model tester of the fixes to state and time, by reading. A unit test and the simulator show it; it was not run on real processes.

**How it showed.** Two clocks leapt, and both voters held the step back. One was restarted, and log time leapt for good.

**Cause.** A voter believes its clock when it starts, and the other took that one peer's word as confirmation.

**Fix.** Once a peer's clock has agreed with a voter's, a step away from it needs both peers, or one whose clock has run on, with no start or step, since it agreed. The last covers a host that was paused. A clock that nobody ever agreed with is still corrected on one peer's word.

**Test.** `TestAPeerThatHasTakenTheSameLeapDoesNotConfirmIt`, `TestOnePeerConfirmsATrueStep` in `internal/consensus`.
The filter had also hidden the simulator's large steps from the protocol. Half its runs now shorten the doubt to 40 ms or to nothing, and the other half let a second clock leap. `tally-sim plant --rule time` plants this bug.

**Cost.** Two clocks that were wrong alike are corrected only after five minutes, or a restart of both voters. No new message.

**Limit.** A voter that has heard no agreeing clock since it started cannot tell a leap from a correction, and follows a peer that started with the same leap.
