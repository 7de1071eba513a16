# executors-5: a set-aside entry is not served with its memo

A model tester found it on real processes. One node can prove the entry and another holds the memo, and neither serves it.

Open, as a remainder of [inventory-37](inventory-37.md). It has no test of its own.
