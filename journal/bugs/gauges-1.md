# gauges-1: one slow lender of ids kept a returning voter out for minutes

**Found by** a model tester of the fixes to voters that return by a snapshot.

**How it showed.** With 40 ms for each read of one voter, the returning one did not vote, though the other voter was healthy. It worked at 9bca2f6.

**Cause.** [steady-2](steady-2.md)'s fix removed the only bound on a loan, and the seats were asked one after the other.

**Fix.** After a second the other seat is asked too, and the first complete loan counts. That also replaces [ledgerbook-3](ledgerbook-3.md)'s rule for dials. A loan is void if another snapshot came meanwhile; no test shows that.

**Test.** `TestAVoterBorrowsIDsWithoutWaitingOutASlowLender` in `internal/replica`.

**Cost.** A loan of over a second is made twice, so the borrower holds up to twice the window, 56 bytes an id, while it lasts.
