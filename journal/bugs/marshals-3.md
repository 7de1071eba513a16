# marshals-3: copies that run on their voters' own hosts ruin the true disks

A model tester found it on real processes. Each is proven by the host's mark, and moves the notary's record.

Open, as a remainder of [forks-7](forks-7.md). It has no test of its own.
