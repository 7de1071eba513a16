package feed

import (
	"context"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/feed/feedtest"
	"tally/internal/net/transport"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// firstEpochOver counts the certificates that it is asked about, by epoch.
type firstEpochOver struct {
	Vetter
	asked [2]int
}

func (*firstEpochOver) Doubts(c verify.Certificate, _ string, _ pki.Identity) bool {
	return c.Epoch == 0
}

func (v *firstEpochOver) Vouches(_ context.Context, c verify.Certificate, _ string, _ pki.Identity) bool {
	v.asked[c.Epoch]++
	return true
}

func TestBlocksOfAPastEpochShareTheirProofs(t *testing.T) {
	t.Parallel()
	log, vetter := logtest.New("past"), &firstEpochOver{}
	for i := range 20 {
		if log.Fill(1); i == 14 {
			log.Readmit(1)
		}
	}
	own := feedtest.NewLog(log.Genesis)
	c := &claim{lane: &lane{source: &source{conn: &conn{Conn: &transport.Conn{}}}}, inbox: newInbox(t.Context())}
	for _, b := range log.Blocks {
		a := &arrival{seal: seal{First: b.First, Certificate: b.Certificate, Order: b.Order}}
		testkit.Must(t, a.add(b.Runs[0].Bytes()))
		c.inbox.put(t.Context(), a)
	}
	f := fetch{node: New(Config{Log: own, Vetter: vetter}), accept: own.Accept}
	for c.inbox.waiting() {
		testkit.Must(t, f.take(c))
	}
	if f.at != 21 || vetter.asked != [2]int{1, 5} {
		t.Errorf("it took %d entries of the two epochs as %v blocks", f.at, vetter.asked)
	}
}
