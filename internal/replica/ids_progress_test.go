package replica_test

import "testing"

func TestALoanOfIDsShowsProgressUnlessItOnlyRepeatsItself(t *testing.T) {
	w := newWorld(t)
	b := newBorrower(w)
	w.forget(b.lenders...) // So each loan arrives, and is given up.
	b.borrow(3)
	arrived := b.Status().Borrowed
	b.stop()
	if <-b.ended == nil {
		t.Fatal("it took the ids with its log behind the lender's")
	}
	b.borrow(3)
	if again := b.Status().Borrowed; arrived == 0 || again != arrived {
		t.Errorf("its progress is %d after a loan, and %d after more of the same", arrived, again)
	}
	b.follow(w.size())
	b.awaitWindow()
	if stored := b.Status().Borrowed; stored <= arrived {
		t.Errorf("its progress is %d once they have come, and %d once they are stored", arrived, stored)
	}
}
