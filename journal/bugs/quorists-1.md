# quorists-1: after a reboot of all three voters, a false veto stopped the log

**Found by** a model tester, on 755a68b5.

**How it showed.** Slow commands made applying lag behind the votes. The leader handed over, and 1.5 s later all voters and notaries lost power. On their true disks each voter said that a notary held a certificate that no disk had held.
`tally resume` refused, and the alarm advised a successor. A restart of one voter's process ended it. Nothing was lost.

**Cause.** `Holdings` walked a disk's slots into the next term only past a *decided* closing slot. The fast path journals a vote and a certificate, and no decision. So a disk whose log ended before the handover claimed nothing of the next term, though its journal had those votes.

**Fix.** A closing vote ends the term too, if the slot has no other decision and the disk holds the first slot of the next term. A voter enters that term only once it knows how this one ended. A closing vote alone is not enough, since it may yet lose.

**Tests.** `TestADiskHoldsTheTermThatItsVotesHaveReached` fails without the fix and passes with it, and holds the five cases that must not count. On three cores the tester's script failed 4 of 4 runs before, and passed 4 of 4 after.

A model reviewer could not refute that it is safe. 20,000 fresh seeds of each of the simulator's four models passed, though they seldom take this branch. A new tester met the trigger, and failed to break it.

**Cost.** None.
