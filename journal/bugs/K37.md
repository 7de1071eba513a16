# K37: the 50 ms are missed under mixed faults, on poor links and on busy hosts

Open: commands are late, or are refused with an error. It is a matter of speed, and no fix was tried.

- **Found by** runs of [the lab](../../contributing/lab.md).
- **How it showed.** In `mixed-tight` the p99 is about two seconds, and some commands go unsaved. [Performance](../../docs/performance.md#targets-that-are-missed) has each missed target.
- **Cause.** Not looked into anew.
- **Test.** `TestEveryCommandIsSavedInTimeUnderMixedFaults` in `cmd/tally-lab` is expected to fail.
