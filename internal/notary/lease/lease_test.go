package lease

import (
	"slices"
	"testing"
	"time"

	"tally/internal/notary"
)

func at(seconds time.Duration) Moment {
	return Moment{time.Hour + seconds*time.Second, 1000*time.Hour + seconds*time.Second}
}

func TestAnswersRenewALeaseAndBridgeNoGap(t *testing.T) {
	t.Parallel()
	var l Lease
	if l.Renew(at(0), at(1)); !l.Away(at(1)) {
		t.Fatal("an answer alone has begun a lease")
	}
	heard, _ := l.Heard(at(1))
	l.Confirm(heard)
	if l.Renew(at(50), at(59)); l.Away(at(110)) || !l.Away(at(111)) {
		t.Fatal("the lease does not end a minute after the last answer")
	}
	if l.Renew(at(109), at(111)); !l.Away(at(111)) {
		t.Fatal("a lease that had ended was renewed")
	}
	if _, recent := l.Heard(at(170)); recent {
		t.Error("a roll call could count from an answer that is over a minute old")
	}
}

func TestEitherClockEndsALease(t *testing.T) {
	t.Parallel()
	for name, now := range map[string]Moment{
		"the boot's": {at(61).Boot, at(0).Wall},
		"the wall's": {at(0).Boot, at(61).Wall},
	} {
		var l Lease
		if l.Confirm(at(0)); !l.Away(now) {
			t.Errorf("%s does not", name)
		}
	}
}

type memory struct{ value []byte }

func (m *memory) Read() []byte { return m.value }

func (m *memory) Write(value []byte) error {
	m.value = slices.Clone(value)
	return nil
}

func TestOnlyTheSameNotaryTakesALeaseOver(t *testing.T) {
	t.Parallel()
	mark := &memory{}
	start := func(id notary.ID) (l *Lease) {
		l = &Lease{}
		l.KeepIn(mark, id, at(1))
		return l
	}
	start(notary.ID{1}).Confirm(at(0))
	if l := start(notary.ID{1}); l.Away(at(60)) || !l.Away(at(61)) {
		t.Error("a restart has changed the lease")
	}
	if !start(notary.ID{2}).Away(at(1)) || !start(notary.ID{1}).Away(at(1)) {
		t.Error("the lease has outlasted a start on another folder")
	}
	if start(notary.ID{1}).Confirm(at(2)); !start(notary.ID{1}).Away(at(3)) {
		t.Error("a lease from another clock was taken over")
	}
}

func TestTheWaitOutlastsALeaseWhileBothClocksAreSlewed(t *testing.T) {
	if waited, lasts := Outlasted*12/13, Length*12/11; waited <= lasts {
		t.Errorf("a fast clock waits for %v, and a slow one keeps the lease for %v", waited, lasts)
	}
}
