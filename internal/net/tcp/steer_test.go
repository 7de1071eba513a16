package tcp

import (
	"testing"
	"time"
)

func TestAConnectionIsOnBBROnlyWhileLossesWithoutAQueueHoldItBack(t *testing.T) {
	const ms = time.Millisecond
	type look struct {
		at     time.Duration
		resent uint32
		unsent int
		trip   time.Duration
		want   move
	}
	lossy := look{0, 1, 1000, 21 * ms, toBBR}
	for name, looks := range map[string][]look{
		"no loss":             {{0, 0, 1000, 21 * ms, stay}},
		"not held back":       {{0, 1, 0, 21 * ms, stay}, {time.Second, 1, 1000, 21 * ms, stay}},
		"held back just then": {{0, 1, 0, 21 * ms, stay}, {30 * ms, 1, 1000, 21 * ms, toBBR}},
		"a full link":         {{0, 1, 1000, 40 * ms, stay}},
		"the losses go on":    {lossy, {7 * time.Second, 9, 0, 21 * ms, stay}, {9 * time.Second, 9, 0, 21 * ms, renew}, {10 * time.Second, 12, 0, 21 * ms, stay}},
		"the losses end":      {lossy, {time.Second, 2, 0, 21 * ms, stay}, {9 * time.Second, 2, 0, 21 * ms, toUsual}},
		"it fills the link":   {lossy, {500 * ms, 5, 1000, 40 * ms, stay}, {1100 * ms, 9, 1000, 40 * ms, toUsual}, {1200 * ms, 10, 1000, 40 * ms, stay}},
	} {
		var s Steering
		start := time.Now()
		for i, l := range looks {
			got := s.decide(start.Add(l.at), reading{resent: l.resent, unsent: l.unsent, trip: l.trip, quickest: 20 * ms})
			if got != l.want {
				t.Errorf("%s: look %d gives move %d, want %d", name, i, got, l.want)
			}
			switch got {
			case toBBR, renew:
				s.usual = "cubic"
			case toUsual:
				s.usual = ""
			}
		}
	}
}

func TestJitterKeepsNoLossyConnectionFromBBR(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		quickest, trip time.Duration
		oneIn          uint32
		bbr            bool
	}{
		"jitter":                       {28 * ms, 42 * ms, 200, true},
		"more jitter on a long path":   {200 * ms, 240 * ms, 200, true},
		"jitter and heavy loss":        {28 * ms, 42 * ms, 50, true},
		"a short queue that it fills":  {28 * ms, 42 * ms, 20_000, false},
		"a short queue that overflows": {28 * ms, 42 * ms, 10, false},
		"a long queue":                 {28 * ms, 60 * ms, 200, false},
	} {
		const clean = 1_000_000 // packets before the losses begin
		var s Steering
		start := time.Now()
		for look := range uint32(3000) {
			r := reading{sent: clean + 50*look, resent: 50 * look / tc.oneIn, unsent: 1000, trip: tc.trip, quickest: tc.quickest}
			switch s.decide(start.Add(time.Duration(look)*lookEvery), r) {
			case toBBR, renew:
				s.usual = "cubic"
			case toUsual:
				s.usual = ""
			}
			if look > 500 && (s.usual != "") != tc.bbr {
				t.Errorf("%s: at look %d, being on BBR is %v", name, look, !tc.bbr)
				break
			}
		}
	}
}

func TestAPacedConnectionIsOnBBRWhileItLosesPackets(t *testing.T) {
	const ms = time.Millisecond
	type look struct {
		at           time.Duration
		sent, resent uint32
		unsent       int
		trip         time.Duration
		want         move
	}
	lossy := look{0, 1000, 1, 1000, 35 * ms, toBBR}
	for name, looks := range map[string][]look{
		"one loss":              {{0, 1000, 1, 0, 21 * ms, stay}, {2 * time.Second, 2000, 2, 0, 21 * ms, stay}},
		"two close together":    {{0, 1000, 1, 0, 21 * ms, stay}, {500 * ms, 2000, 2, 0, 21 * ms, toBBR}},
		"BBR holds it back":     {lossy, {50 * ms, 1100, 1, 1000, 21 * ms, stay}, {500 * ms, 2000, 2, 1000, 21 * ms, renew}},
		"a narrow link, losing": {lossy, {500 * ms, 2000, 100, 1000, 21 * ms, stay}},
		"a narrow link, queued": {lossy, {500 * ms, 2000, 2, 1000, 60 * ms, stay}},
		"before BBR's pause":    {lossy, {7 * time.Second, 9000, 9, 0, 60 * ms, stay}, {8500 * ms, 9900, 9, 0, 60 * ms, renew}},
		"it has room":           {lossy, {900 * ms, 2000, 2, 0, 21 * ms, stay}, {1100 * ms, 3000, 2, 0, 21 * ms, renew}},
		"the losses end":        {lossy, {3 * time.Second, 9000, 1, 0, 21 * ms, toUsual}},
	} {
		s, start := Steering{paced: true}, time.Now()
		for i, l := range looks {
			got := s.decide(start.Add(l.at), reading{sent: l.sent, resent: l.resent, unsent: l.unsent, trip: l.trip, quickest: 20 * ms})
			if got != l.want {
				t.Errorf("%s: look %d gives move %d, want %d", name, i, got, l.want)
			}
			if got == toBBR {
				s.usual = "cubic"
			}
		}
	}
}
