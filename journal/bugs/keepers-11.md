# keepers-11: after an interrupted `join --override`, a restore deleted the log unasked

**Found by** a model tester of the operator's tools.

**How it showed.** The node advised `tally restore`, which deleted the only record of a dropped payment, with no `--overwrite`.

**Cause.** `join` used the note of an unfinished restore, which says that the log is given up.

**Fix.** While `abandoning/` has anything in it, the store and `restore` refuse the folder, and say to run `join` again.

**Test.** `TestFoundAndJoinGoOnWhereTheyWereKilled` in `internal/ops/successor`. The tester's script passes too.

**Cost.** One more listing at each start.
