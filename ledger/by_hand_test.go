package ledger_test

import (
	"testing"

	"tally/ledger"
)

func TestAFirstComparisonFindsNoBacklogOfNotes(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, nil)
		for range 1000 {
			b.want(ledger.OK, issuer, pay(1, 10, 1))
		}
		for _, b := range []*bank{b, b.restored()} {
			if backlog := b.Unentered(issuer); backlog >= 64 {
				t.Errorf("commands would wait for %d notes", backlog)
			}
		}
	})
}
