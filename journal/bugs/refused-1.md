# refused-1: a successor could follow the losing vote

**Found by** a model tester, in the simulator, on the code that is set aside in f68490b8. It has not been caught on real processes, where it needs a stop in the milliseconds of a takeover.

**How it showed.** Of two surviving voters whose journals differed in a slot, the successor followed the longer. The other may have signed the value that won, and a lost voter given its receipts.

**Cause.** A fence file said only how many of the first slots were decided. A decision after an undecided slot looked like a vote, and the length broke the tie.

**Fix.** The file lists every decided slot, and `Votes.Lose` drops a vote only for another's decision. Two that still differ make `found` refuse. That takes a leader that went back to a snapshot of its memory, or a file of an earlier build.

**Test.** `TestOnlyADecisionOutweighsASurvivorsVote` fails without the fix; it edits real fence files. `TestOfTwoJournalsThatDifferOneLosesAndItIsNeverCertified` holds the rule against the simulator's journals.

**Cost.** None.
