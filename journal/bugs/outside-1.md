# outside-1: a successor dropped entries whose receipts the surviving voter signed

**Found by** a model tester that checked clients' records from outside. With the leader cut off under load and the other two lost, 12 of 393 receipts that it had signed named other entries afterwards.

The cause, the fix, the tests and the cost are those of [consensus-1](consensus-1.md).
