# tools-8: two `tally move` commands at once stopped the log

**Found by** a model tester of the operator's tools. There, two voters gave up their proven keys together, with no fault.

It shares its cause, fix and test with [core-3](core-3.md).
