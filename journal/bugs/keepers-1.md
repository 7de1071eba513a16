# keepers-1: after one restart, `fence` and `found` no longer said that a log was cut at damage

**Found by** a model tester of the operator's tools.

**How it showed.** The surviving voter ran once after damage, and set the rest of its log aside. The successor had 100 of 1,101 payments, and no command said so.

**Cause.** `fence` went by the store's notice of damage, which the first new record clears.

**Fix.** It also names each folder in `set-aside/` that no snapshot made. The entries after the damage are still not inherited, since the log has a gap before them.

**Test.** `TestFenceNamesALogThatAnEarlierStartSetAside` in `internal/ops/successor`. The tester's script passes too.

**Cost.** `fence` does not read those folders, so it names one even if the node has caught up since.

**A loss with nothing in `set-aside/`** left no sign after a restart: reproduced by cutting a voter's log, starting it and deleting that folder.
`fence` now reads the journal's last stamp, which tells of a loss until the voter is readmitted. `TestFenceSaysThatAVoterLostDataAtAnEarlierStart` fails without that.
A learner has no such stamp, and `fence` cannot name a loss of which its folder keeps no trace. By reading, `join` then refuses it if the successor lacks what it has served, or its continuity mark is gone.
