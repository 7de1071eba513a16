# consensus-5: a successor could not be founded again

**Found by** a model tester of consensus and recovery.

**How it showed.** A learner that was ahead refused to join. The docs said to found the successor from it, and `found` refused its file as "another cluster's log". Only `--override`, which drops its entries, was left.

**Cause.** `found` counted only certificates of the folder's present cluster, and `join` let no node go from a successor to its sibling.

**Fix.** `found` passes over a successor of which no survivor holds a certificate, revokes its new voters, and refuses to inherit less than it did. `join` takes any cluster of the same origin that keeps what the node has served.
A file from a node that has joined that successor is the same word as at any founding: its other voters are lost. With no such file the command may be an old one, so it needs `--last-voters-off`.

`found` also records the names that it has issued, so that it can be killed and run again, and `join --override` finishes a move of the log that it had begun.

**Tests.** `TestASuccessorIsFoundedAgainOnALongerLog`, `TestFoundAndJoinGoOnWhereTheyWereKilled`.

**Cost.** None.
