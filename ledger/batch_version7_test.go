package ledger_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"tally/ledger"
)

func TestFromVersion7OnACloseEndsItsBatchsWaits(t *testing.T) {
	t.Parallel()
	for version, approval := range map[uint64]ledger.Code{6: ledger.OK, 7: ledger.NotWaiting} {
		b := newBankOf(t, version, nil)
		b.step.IDTime = b.step.Time
		b.want(ledger.OK, "ann", ledger.Approver{Account: 10, Name: "bob", Threshold: 10, Timeout: time.Hour})
		wait := func(batch string, run uint64, text string) ledger.Approve {
			line := ref(text, pay(10, 30, 20))
			b.want(ledger.OK, "ann", ledger.BeginRun{Batch: batch, Run: run, File: ledger.Digest{byte(run)}, Lines: 1, Asked: math.MaxUint64})
			return ledger.Approve{Entry: b.want(ledger.Waiting, "ann", ledger.RunLine{Run: run, Turn: 1, Command: line}).Entry, Submitter: "ann", Command: line}
		}
		closed, other, byHand := wait("may", 1, "A"), wait("june", 2, "B"), b.await("ann", ref("C", pay(10, 30, 20)))
		wait("july", 3, "B")
		b = b.restored()
		b.step.IDTime = b.step.Time
		b.want(ledger.OK, "ann", ledger.CloseBatch{Batch: "may"})
		b.want(ledger.OK, "ann", ledger.CloseBatch{Batch: "june"})
		b.want(approval, "bob", closed)
		if waits := b.waits("ann"); !slices.Equal(waits, []uint64{other.Entry, byHand.Entry}) {
			t.Errorf("under version %d the entries %v wait", version, waits)
		}
		b.want(ledger.OK, "ann", ledger.CloseBatch{Batch: "july"})
		b.want(approval, "bob", other)
		b.want(ledger.OK, "bob", byHand)
	}
}

func TestFromVersion7OnARefusalEndsTheRunsThatWereAskedForBeforeIt(t *testing.T) {
	t.Parallel()
	for version, late := range map[uint64]ledger.Code{6: ledger.OK, 7: ledger.Displaced} {
		b, line := newBankOf(t, version, nil), ref("A", pay(10, 20, 150))
		b.try(ledger.Overdraft, 0, line)
		refusal := b.step.Index
		b.want(ledger.OK, issuer, pay(1, 10, 100))
		b.want(ledger.OK, "ann", ledger.BeginRun{Batch: "may", Run: 1, Lines: 1, Asked: refusal})
		if b.want(late, "ann", ledger.RunLine{Run: 1, Turn: 1, Command: line}); late != ledger.OK {
			b.want(ledger.OK, "ann", ledger.BeginRun{Batch: "may", Run: 2, Lines: 1, Asked: b.step.Index + 1})
			b.want(ledger.OK, "ann", ledger.RunLine{Run: 2, Turn: 1, Command: line})
		}
	}
}
