# sim-3: the simulator demanded progress after two losses at once

- **Found by** the simulator, at seeds 740016893 and 740041864 of `notarised-sitting`. The mistake is its own.
- **Showed** as a stopped log, in which two seats had lost their data.
- **Cause.** One voter went back to a snapshot from just before its notary's last answer, so that notary had nothing to refuse. `settled` asks only the notary,
  and took that loss for over. A second seat went back 2 ms later, or in the same instant. The first was then found out by a peer's count, and rightly gave up its key:
  it cannot know that its notary has not gone back too. That is two seats' losses at once, which this model leaves to `notarised-any`.
- **Fix.** The same faults are drawn, and every check of safety stays (`overlap.go`). A stop is excused, and counted, only if another seat was harmed while the first still had its snapshot's key,
  the first then lost that very key with no notary's refusal and no further harm, and both are still without their data at the end. The operator does nothing new.
- **Tests.** `TestOnlyALossThatCameBeforeASnapshotWasFoundOutExcusesAStop` holds the excuse to that. Both seeds failed without it, and pass with it.
