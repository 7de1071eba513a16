# ledgerbook-3: the log stood for 12 s while a returning voter dialled a silent peer

**Found by** a model tester of the core.

**How it showed.** A voter came back by a snapshot while another was paused. It had the snapshot after 2 s, and then did nothing for 10 s.

**Cause.** It asked the seats for their recent ids in order, and gave each dial its full 10 s.

**Fix.** A seat that does not answer within a second is put off until the other has been asked. The other loops over seats are left: they start with the source that has just answered, or run in the background, or replace a lost state, where a silent seat still costs 10 s.

**Test.** `TestAVoterBorrowsIDsWithoutWaitingOutASilentSeat` in `internal/replica`.

**Cost.** A second for each seat whose handshake takes longer than that.
