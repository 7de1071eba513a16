# sim-5: a voter is switched off just before its count finds out another's snapshot

It is [sim-3](sim-3.md) with another second fault: a voter that stays off, and not a second loss of data.

- **Found by** the simulator, at seed 750042314 of `notarised-sitting`, one of 100,000 fresh seeds. A model traced it.
- **Showed** as a log that waits, with a lost and unproven, b off for good and c voting. No check of safety failed.
- **Cause.** At 697 ms, a went back to a snapshot of its memory that was 30 ms old. It had forgotten no vote or signature, and its notary would have taken its disk. But its count for b had gone back from 6 to 5.
  At 700 ms the faults ended. `settled` asks the notary and not the peers' counts, so it took a for fit, and `leaveTwo` switched b off for good.
  At 702 ms a message that b had already sent echoed the 6. So a gave up its key, by R9: it cannot know that its notary has not gone back too.
  One proven voter can neither save nor readmit, and a resume needs two current disks. The simulator demanded progress all the same. The excuse of sim-3 needs two seats without their data, and b has its own.
- **Whose mistake.** By this reading, the simulator's. [The promises](../../docs/promises.md#the-fault-model) count a snapshot as lost data, however recent, so two voters were out at once.
  A model reviewer tried to refute that, and could not: the promises of e0dc65d7 already let the next fault follow only once a voter is readmitted. Two later wordings are not part of the argument.
  The words "however recent" came with d69e1109. The changelog's "No return to a memory snapshot stops the log" was false by this seed, and 42a0b90e corrected it.
- **Not from [sim-2](sim-2.md).** With the product change of 977bc4ce taken out, the trace is the same, byte for byte.
- **What an operator sees.** The log waits until the third voter is back. In a patched simulator that started b again after 3 s, a was readmitted with no operator's word, and the seed passed. On real processes the reviewer saw the same in 5 of 5 runs, though there the notary found the voter out.
- **Fix.** The same faults are drawn, every check of safety stays, and the two voters still get their whole time to recover. So a seed that passed is played as before.
  If they fail, the third is started again only if one of them was found out by a witness, after a snapshot that was its last harm and that no notary refused, and its seat still has that snapshot's key (`foundOutLate` in `overlap.go`).
  All three must then recover within the usual time. That is stricter than an excuse. The product is unchanged.
- **Not done.** To let the voter keep its key on its notary's word would also end the wait. But the count is what finds out a voter whose notary has gone back with it.
- **Tests.** `TestASeedThatSwitchesAVoterOffJustBeforeAnotherIsFoundOutRecovers` plays the seed, and was seen to fail without the change.
  `TestOnlyASnapshotThatIsFoundOutLateLetsTwoVotersWaitForTheThird` holds the change to this case: a wiped disk, a lost notary, and a third voter that does not help all still fail.
