# Changing the rules of a running log

## Problem

Nothing versioned how a node applies an entry. The documented way to change a state machine, a new command, stopped every upgraded
node if anyone had logged those bytes before: the replay gave them a new result. Time, salts and provable rows all change the state
hash, and the feed, enrolment and the archive each wanted a few rows that every node agrees on.

## Decision

One kind of entry changes facts, by compare-and-set, and two of the facts are the rules and the machine's version. One applier,
`internal/state`, serves the replica, a voter's copy for queries, the audit and the dry run.

| Question | Options | Chosen, and why |
|---|---|---|
| When to switch | by itself once all voters can, as etcd does; or by a command | The command. Until it, any node can go back, and a learner that nobody has upgraded would otherwise stop unannounced. |
| How a new cluster says that it starts switched | genesis version 2; a new field; "the log has no commands yet"; a mark in the nonce | The nonce. Earlier clients refuse a new version or field, though their receipts would still check. An empty log may be an old cluster in the middle of its upgrade. |
| No command before a new cluster's switch | refuse commands until it is applied; or put it ahead of each submission until it is seen | Ahead. Nobody waits, and the copies after the first conflict and do nothing. The time rides in the same way. |
| A result over the limit | stop the node; flag it in receipts; replace it by a text | The text. Any client could trigger a stop, and a flag needs a field in every answer that old programs would ignore. |

A cluster of the last release went through the upgrade with its own client paying throughout: a voter went back once, one learner was
left behind, 601 payments were made and none failed. The old learner stayed at its last index, and the old build refused a switched folder by its version.

## What went wrong

- The first change of facts through a voter took effect and was answered as unknown. The core keeps the places of clients' ids only. No
  test had read the answer, since the time and the switch are logged blind. The voter now finds its entry by the leaf.
- Records first carried an entry's time whenever a node sent one. The test that changes each field of an answer showed that nothing
  checked it there. A record now has a time only once that is proved.
