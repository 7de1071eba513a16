# marshals-6: after a replacement, a start waits for a wiped voter's copy

A model tester found it on real processes. The log stands until that voter has copied it.

Open, as a remainder of [forks-10](forks-10.md). It has no test of its own.
