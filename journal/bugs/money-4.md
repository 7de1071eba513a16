# money-4: a learner at a voter's address made a saved payment look expired

- **Found by** a model tester of the paths of money.
- **How it showed.** The network took a voter's address to a learner. A resend after the horizon ended with `ErrExpired`, which allows a new id, and `tally bulk` skipped a line that was never paid.
- **Cause.** Reads that wanted a voter's word went to its address, over connections that took any node.
- **Fix.** A read's target is an address with an optional identity (`client/node.go`). Every read from the voters checks the seat's identity, and `askVoters` checks after the answer that the seat is still held. Handovers are still learned from a stranger there. `ErrExpired` also needs a barrier, which shows a retired voter up.
- **Test.** `TestOnlyASeatedVoterSaysThatAnIDHasExpired`.
- **Cost.** `ErrExpired` takes a barrier, and so a quorum. Not measured.
