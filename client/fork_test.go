package client

import (
	"errors"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

func TestAHandoverThatDropsVerifiedEntriesIsAConflict(t *testing.T) {
	for name, idleBlocks := range map[string]int{"with a later time": 10, "with an earlier time": 0} {
		first := logtest.New(t.Name())
		first.Fill(3)
		resumed := first.Fork()
		for range 3 {
			first.Fill(10)
		}
		for range idleBlocks {
			resumed.Fill(1)
		}
		resumed.Readmit(0)
		resumed.Readmit(1)

		trust := logtest.Must(NewTrust(first.Genesis))
		logtest.Must(trust.check(first.Certificate()))
		if err := trust.Advance(resumed.Handovers...); !errors.Is(err, ErrConflict) || trust.epoch() != 0 {
			t.Fatalf("%s, it is at epoch %d: %v", name, trust.epoch(), err)
		}
		if idleBlocks > 0 {
			testkit.Must(t, trust.Conflict().Check(first.Genesis))
		}
	}
}

func TestAStreamRefusesAMovementThatDoesNotFollowItsLast(t *testing.T) {
	posting := func(index, previous uint64, balance int64) Posting {
		m := Movement{Step: ledger.Step{Previous: previous, Change: 1}, Balance: balance}
		m.Index = index
		return Posting{index, map[uint64]Movement{7: m}}
	}
	for _, next := range []Posting{posting(20, 15, 32), posting(20, 12, 73)} {
		given := links{}
		logtest.Must(given.extend(posting(10, 5, 30)))
		logtest.Must(given.extend(posting(12, 10, 31)))
		if _, err := given.extend(next); !errors.Is(err, ErrConflict) {
			t.Errorf("after entry 12 and a balance of 31, %+v gives %v", next.Movements[7].Step, err)
		}
	}
}
