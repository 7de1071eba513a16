# ballots-6: a learner missed the wait for witnesses after the voters' hosts had dropped packets

**Found by** a model tester, who tested the voters' defence against memory snapshots, and `tally resume`.

**How it showed.** With the backoff of Linux before 6.5 it was heard after 2.7 s, and the log had forked.

**Cause.** One attempt to connect lasted 5 s, and the kernel left up to 3 s between its packets.

**Fix.** While that attempt is unanswered, the learner makes a fresh one each second beside it. The first keeps its full time, for slow links.
A connection that was already open to a host that fell silent is still given up only after 5 s, with up to 2 s between the kernel's packets.

**Test.** `TestAnEagerDialFindsAHostThatLeftEarlierAttemptsUnanswered` in `internal/net/transport`.

**Cost.** One more socket for each silent voter, while the log stands still.
