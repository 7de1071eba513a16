# design-12: a panic's text that was not UTF-8 disabled `tally status`

**Found by** a model tester of the design. There, the bytes came from a state machine's panic, by way of an alarm.

It shares its cause, fix and test with [access-1](access-1.md).
