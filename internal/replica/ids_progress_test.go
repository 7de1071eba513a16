package replica_test

import (
	"testing"

	testkit "tally/internal/testing/kit"
)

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

func TestASmallerLoanOfIDsShowsProgressAfterAnotherSnapshot(t *testing.T) {
	w := newWorld(t)
	b := newBorrower(w)
	b.restart(func() { b.cfg.Voter = false }) // As a voter it would want a source with an archive.
	b.borrow(0)
	b.awaitWindow()
	first, lender := b.Status().Borrowed, b.lenders[0]
	offline(b.node)
	w.forget(b.lenders...)
	lender.restart(func() { snapshotOften(lender) })
	w.snapshot(lender)
	testkit.Must(t, b.fetch(lender.address()))
	b.follow(w.size())
	b.borrow(0)
	b.awaitWindow()
	if second := b.Status().Borrowed; second <= first {
		t.Errorf("its progress is %d after one loan, and %d after the next snapshot's", first, second)
	}
}
