# marshals-2: a mistyped `--data` counts as a wipe once the data has moved

A model tester found it on real processes. The voter is readmitted as if its disk were empty.

Open, as a remainder of [K6](K6.md). It has no test of its own.
