# runners-1: far from the nodes, the reader role could not read a history with many expiries

- **Found by** a model tester of the newest fixes of the client and of `tally bulk`.
- **How it showed.** With 510 expired holds and a round trip of 330 ms, `history`, `statement` and `follow` exited 3 beside healthy nodes.
- **Cause.** The fix of [porters-3](porters-3.md) read each hidden entry, 16 at a time, before any voter was asked.
- **Fix.** A voter is asked too once those reads have taken 250 ms, and the first answer stands. The tester's `history` now takes 3.6 s, about as long as an owner's.
- **Test.** `TestAReaderOfAllAsksAVoterWhileTheProofsOfExpiriesAreSlow` in `client`.
- **Cost.** Such a page is read twice again on a far line. Where no voter can send it, the slow way remains, and may time out.
