# The checker upgrades from the last release

**The problem.** `--upgrade-from` took any release, and so bore the faults of the oldest. The cluster began without notaries. Until the switch the archive was not emptied or damaged, no retired machine returned,
no learner lied and no unsynced write was lost. The judge excused error codes, dates, look-ups and an index that went back. A cluster of 8b2565ed has notaries, and none of those faults.

**The choice.** Only the last release is promised a rolling upgrade, so the checker knows no other. All those exceptions are deleted, notaries roll and go back like any node, and the release is built with the tag `lab`.
One excuse is new: the release has no `ListAccounts`. The data of every release is still opened by `internal/testing/releases` and by the pinned copies in `internal/ops/audit`.

**The roll had the wrong limit.** It ran beside 30 s of faults, and had to end within the minute for recovery after them. With ten nodes, seed 31 failed there although every node was back within 6 s:
some twenty restarts, each after a pause of up to 3 s, did not fit. Most of them also came after the faults had ended. A model's first run from 8b2565ed, with seven nodes, had met the same.
Now spells of faults go on for the whole roll. Each spell has a minute to recover, and each restart a minute. Seed 31 then had 247 faults in place of 87.
