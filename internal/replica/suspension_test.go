package replica

import (
	"errors"
	"testing"
	"time"
)

func TestTheFirstReadAfterASuspensionIsRefusedBeforeAnyPulse(t *testing.T) {
	var s suspension
	for ago, want := range map[time.Duration]error{-time.Hour: nil, time.Hour: ErrNotReady} {
		s.pulse.Store(new(time.Now().Add(-ago).Round(0))) // Only the wall clock shows it, as after a host's sleep.
		if err := s.check(&View{}); !errors.Is(err, want) {
			t.Errorf("%v after the last pulse, a read gets %v", ago, err)
		}
	}
}

func TestOnlyANonceFromAfterASuspensionEndsIt(t *testing.T) {
	var s suspension
	now, before := time.Now(), &View{Size: 5, Floor: 3}
	s.woke.Store(&now)
	for chosen, want := range map[time.Duration]error{-time.Second: ErrNotReady, time.Second: nil} {
		v := &View{Size: 9}
		s.pass(v, barrier{chosen: now.Add(chosen)}, before)
		if err := s.check(v); !errors.Is(err, want) || err == nil && v.Floor != v.Size {
			t.Errorf("with a nonce from %v after it, a read gets %v and the floor %d", chosen, err, v.Floor)
		}
	}
	if s.check(before) == nil {
		t.Error("a view from before it may be read")
	}
}
