# sim-veto: the simulator calls a true veto false

- **Found by** the simulator, at seed 104272 of `notarised-any`, on a prototype of tickets. No batch or proposal is sent in it.
- **Showed** as "two current disks cannot account for the certificate of 0.0".
- **Trace.** Voter b rebooted, learned a decision from c, took a permit, and signed that slot. It then went back to a snapshot from between the decision and the permit.
  Its process had neither found the slot on its disk nor signed it, which is just how a restored voter looks once it has caught up. So it accounted for nothing, as R13 says.
- **Cause.** The product was right: b had been restored, and its notary refuses its next start, since the permit had moved the record. The simulator took b for current, because its disk held the decision that it had signed.
- **Fix.** The simulator's roll call demands nothing of a disk that has gone back to before the permit under which it signed that very chain.
- **Test.** `TestAVoterThatHasForgottenItsPermitIsNotCurrent` plays it, and was seen to fail with the same message.
- **A wrong guess** was that the notary refuses such a process at its next call too. If it takes a permit again and journals nothing else, it makes the same digest. It has then lost nothing.
