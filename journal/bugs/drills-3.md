# drills-3: `found` could not use a learner's copy of a damaged entry

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** The surviving voter had one flipped bit. `found` refused though a fenced learner had that entry, and its advice to leave the voter out lost a payment.

**Cause.** `checkWhole` demanded that the longest log be readable by itself.

**Fix.** A fence file lists the entries that the node cannot read. `checkWhole` covers each from other survivors, as it does pruned ones, and names those as sources. The refusal says what leaving a file out loses. Fencing also reads on past damage now, so it no longer misses later changes of rules.

**Test.** `TestASuccessorTakesEachEntryFromASurvivorThatHasItWhole` fails on e0dc65d7. Both of its survivors are damaged.

**Cost.** None.
