# weighers-1: one paused clock refused every payment

- **Found by** a model tester of an attempt at [inventory-38](inventory-38.md).
- **How it showed.** One voter was paused for 70 s with its clocks while the others restarted. They then followed its time, and every new id was too far ahead.
- **Cause.** It still counted as a keeper of log time, and the restarted voters did not.
- **Fix.** The attempt was taken out whole. `TestOneClockThatIsLeftBehindRefusesNoCommand` came with the next attempt, [the paced time](../paced-time.md).
