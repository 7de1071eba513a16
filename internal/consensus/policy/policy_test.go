package policy

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func triangle(ab, ac, bc time.Duration) *Map {
	return &Map{RoundTrip: [3][3]time.Duration{{0, ab, ac}, {ab, 0, bc}, {ac, bc, 0}}, Margin: 18 * ms, Cut: ms}
}

func TestTheCentralSeatLeadsUnlessItsDiskIsSlow(t *testing.T) {
	m, all := triangle(12*ms, 22*ms, 28*ms), [3]bool{true, true, true}
	for seat, floor := range []time.Duration{12 * ms, 12 * ms, 22 * ms} {
		if got := m.Latency(0, seat); got != floor {
			t.Errorf("seat %d waits %v, and its floor is %v", seat, got, floor)
		}
	}
	if best := m.Best(all); best != 0 || m.Best([3]bool{}) != NoLeader {
		t.Errorf("seat %d leads", best)
	}
	m.Sync[0] = 200 * ms
	if best := m.Best(all); best == 0 || !m.Overtakes(best, 0, 1, 100*ms) || m.Overtakes(best, 0, 1, 20*ms) {
		t.Errorf("with a slow disk at seat 0, seat %d is best", best)
	}
	if even := triangle(20*ms, 20*ms, 21*ms); even.ClearlyBetter(0, 1) {
		t.Error("a millisecond moves the lead")
	}
}

func TestOnlyARepeatedSilenceWidensTheMargin(t *testing.T) {
	timing := DefaultTiming()
	var noise Noise
	noise.Note(timing, 40*ms, time.Second)
	once := timing.Margin(timing.Jitter(noise, time.Second), 12*ms)
	noise.Note(timing, 40*ms, 2*time.Second)
	twice, later := timing.Margin(timing.Jitter(noise, 2*time.Second), 12*ms), timing.Margin(timing.Jitter(noise, 10*time.Second), 12*ms)
	if once != timing.Silence || twice != 60*ms || later != timing.Silence {
		t.Errorf("the margin is %v after one silence, %v after two, and %v later", once, twice, later)
	}
}

func TestAQueueIsNoReasonToHedge(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Watch)
		want   Verdict
	}{
		"late batches that keep being certified": {func(w *Watch) { w.Lateness = time.Second }, Wait},
		"none of its batches is certified":       {func(w *Watch) { w.Stalled = time.Second }, Hedge},
		"nothing is certified":                   {func(w *Watch) { w.Quiet = time.Second }, Hedge},
		"a silent leader":                        {func(w *Watch) { w.LeaderSilent = true }, Replace},
		"a silent leader, with nothing to do":    {func(w *Watch) { w.LeaderSilent, w.Busy = true, false }, Wait},
		"both peers silent":                      {func(w *Watch) { w.LeaderSilent, w.ThirdSilence = true, 30*ms }, Wait},
		"silence after its own pause":            {func(w *Watch) { w.LeaderSilent, w.Deaf = true, ms }, Wait},
		"an ailing leader":                       {func(w *Watch) { w.LeaderAiling, w.Lateness = true, 60*ms }, ReplaceIfOutdone},
	} {
		w := Watch{Busy: true, Deaf: time.Hour, Excused: time.Hour, Margin: 18 * ms, Patience: 124 * ms}
		c.change(&w)
		if got := DefaultTiming().Judge(w); got != c.want {
			t.Errorf("%s: verdict %d, want %d", name, got, c.want)
		}
	}
}

func TestAQueueIsNoReasonForASecondCopy(t *testing.T) {
	timing := DefaultTiming()
	none, heldUp, crowded := Queueing{Deaf: time.Hour}, Queueing{Deaf: ms}, Queueing{Deaf: time.Hour, Crowded: true}
	switch {
	case timing.Missing(time.Second, 10*ms, ms, none):
		t.Error("a lane that still grows is asked for again")
	case timing.Missing(10*ms, 20*ms, ms, heldUp), timing.Relay(true, 12*ms, 50*ms, heldUp):
		t.Error("a voter that was held up blames the link")
	case timing.Missing(40*ms, 40*ms, 40*ms, crowded), timing.Relay(true, 80*ms, 34*ms, crowded):
		t.Error("a full link is given second copies")
	case !timing.Missing(6*ms, 7*ms, ms, none), !timing.Missing(time.Second, 20*ms, ms, none), !timing.Missing(time.Second, ms, 20*ms, none):
		t.Error("a lane that has stopped is not asked for")
	case !timing.Missing(time.Second, time.Second, ms, crowded), !timing.Relay(true, time.Second, 34*ms, crowded):
		t.Error("a cut link is not got round while the others are full")
	}
}

func TestALaneWaitsForASlowLinkOnlyWhereAllAreNarrow(t *testing.T) {
	wide, narrow, full := Link{Rate: 1e9}, Link{Rate: 1e7, Congested: true}, Link{Backlog: 1e6, Rate: 1e7, Congested: true}
	trickle := Link{Backlog: 1e6, Rate: 1e6, Congested: true}
	for name, c := range map[string]struct {
		links []Link
		want  bool
	}{
		"no peer":                      {nil, false},
		"its only link is full":        {[]Link{full}, true},
		"one narrow link of two":       {[]Link{wide, full}, false},
		"two narrow links, one full":   {[]Link{narrow, full}, true},
		"one much longer":              {[]Link{narrow, {Backlog: 1e6, Rate: 1e7, RoundTrip: time.Second, Congested: true}}, false},
		"one far narrower than theirs": {[]Link{narrow, trickle}, false},
	} {
		if got := new(Links).BackedUp(c.links, false, time.Hour); got != c.want {
			t.Errorf("%s: backed up is %v", name, got)
		}
	}
}
