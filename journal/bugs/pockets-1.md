# pockets-1: with the second voter paused, each pruned history cost 250 ms

- **Found by** a model tester of the last fixes to bulk files, the client and revocations.
- **How it showed.** A file of 3,000 dormant accounts, sent again, waited two minutes in silence.
- **Cause.** After the first voter's "pruned", each read waited for the paused one before it asked the third.
- **Fix.** Once a voter has said "pruned", the last two nodes of a read are asked together.
- **Test.** `TestASilentVoterHoldsUpOnlyTheFirstPrunedRead`.
- **Cost.** Where only one voter has pruned, both others may answer. The tester's retry took 3.9 s (one run).
  A silent voter that is asked first still gets its 250 ms, until some read is answered by another.
