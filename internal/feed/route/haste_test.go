package route

import (
	"testing"
	"time"

	"tally/verify"
)

func TestAVoterAsksOnlyTheQuickerPeerForResults(t *testing.T) {
	var asker Haste
	var peers [verify.Seats]Haste
	var now time.Duration
	// The log grows by an entry a millisecond. Each peer's statements trail it, and one with no lag is down.
	asked := func(waits bool, lags [verify.Seats]uint64) (wants [verify.Seats]bool) {
		for end := now + time.Second; now < end; now += time.Millisecond {
			ms := uint64(now.Milliseconds())
			for seat, lag := range lags {
				speaks := lag > 0 && (ms%16 == uint64(5*seat) || ms%2 == 0 && peers[seat].Wants(now, 0))
				if speaks && asker.Hear(now, seat, verify.Statement{Size: 1000 + ms - lag}, waits) {
					peers[seat].Asked(now, 0)
				}
			}
		}
		return [verify.Seats]bool{1: peers[1].Wants(now, 0), 2: peers[2].Wants(now, 0)}
	}
	for _, step := range []struct {
		what  string
		waits bool
		lags  [verify.Seats]uint64
		want  [verify.Seats]bool
	}{
		{"nobody waits", false, [...]uint64{0, 6, 11}, [...]bool{false, false, false}},
		{"a client waits", true, [...]uint64{0, 6, 11}, [...]bool{false, true, false}},
		{"that peer falls behind", true, [...]uint64{0, 40, 11}, [...]bool{false, false, true}},
		{"the other is down", true, [...]uint64{0, 40, 0}, [...]bool{false, true, false}},
		{"the clients have gone", false, [...]uint64{0, 6, 11}, [...]bool{false, false, false}},
	} {
		if got := asked(step.waits, step.lags); got != step.want {
			t.Errorf("when %s, the seats that are asked are %v, not %v", step.what, got, step.want)
		}
	}
	asker.Hear(now, 2, verify.Statement{Size: 1 << 60}, false)
	if got := asked(true, [...]uint64{0, 6, 11}); !got[1] {
		t.Error("after one statement that was far ahead, nobody is ever asked")
	}
}
