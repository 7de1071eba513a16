# money-6: one learner's word decided whether a payment was made

- **Found by** a model tester of the paths of money.
- **How it showed.** A learner said that a booked id never would be in the log, gave a refused entry as the booking of a reference, denied an open account, and could ignore a staleness limit.
- **Cause.** Nothing proves an absence, a result's proof was optional, and the certificate's time was not looked at.
- **Fix.** `client/word.go`. A "not found" that is final or behind a barrier is put to a seated voter. With none in reach it is never final, and behind a barrier the read fails ([K11](K11.md)). `Lookup` and `FindReference` hold a result to a state hash, or to a voter while there is none. A certificate that looks too old for `MaxStaleness` makes the node pass a barrier, so a client's wrong clock refuses nothing.
- **Test.** `TestOnlyASeatedVoterSaysThatAnIDHasExpired`, `TestALearnersDenialIsPutToAVoter`, `TestALearnerCannotPassOffARefusalAsABooking`, `TestALearnerCannotIgnoreAStalenessLimit`.
- **Cost.** Such a "not found" takes a second barrier and a voter's time, or 6 s if the voters are silent. A look-up at a learner takes one more round trip. Not measured.
