package consensus

import (
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestRecorderVotesOnlyForALeaderThatCameFirst(t *testing.T) {
	led, hedge := Proposal{topPriority, 0, Value{Now: 1}}, Proposal{5, 1, Value{Now: 2}}
	if r := (Recorder{}).record(4, led).record(4, hedge).record(5, hedge); r.Vote != led || r.Prior != led || r.First != hedge {
		t.Errorf("leader first: %+v", r)
	}
	if r := (Recorder{}).record(4, hedge).record(4, led); !r.Vote.none() || r.First != hedge || r.Best != led {
		t.Errorf("hedge first: %+v", r)
	}
	if r := (Recorder{}).record(4, hedge).record(6, led).record(5, hedge); !r.Vote.none() || !r.Prior.none() || r.Step != 6 || r.Best != led {
		t.Errorf("a skipped step, then an old one: %+v", r)
	}
}

func TestQuorum(t *testing.T) {
	proven, rebooted, silent := Answer{Step: 4, Proven: true}, Answer{Step: 4}, Answer{}
	permitted, lost, otherPermit := Answer{Step: 4, Permit: 7}, Answer{Step: 4, Lost: true, Permit: 7}, Answer{Step: 4, Permit: 8}
	all, two := Permit{ID: 7, Keys: [seats]verify.PublicKey{{1}, {2}, {3}}}, Permit{ID: 7, Keys: [seats]verify.PublicKey{{1}, {2}}}
	for name, c := range map[string]struct {
		answers [seats]Answer
		permit  Permit
		want    bool
	}{
		"two proven":                   {[seats]Answer{proven, proven, silent}, Permit{}, true},
		"one proven, one rebooted":     {[seats]Answer{proven, rebooted, silent}, Permit{}, false},
		"all three, with no permit":    {[seats]Answer{proven, rebooted, rebooted}, Permit{}, false},
		"a permit that only they hold": {[seats]Answer{permitted, permitted, permitted}, Permit{}, false},
		"all that the permit names":    {[seats]Answer{permitted, permitted, permitted}, all, true},
		"one of three lost data":       {[seats]Answer{permitted, permitted, lost}, all, true},
		"two of three lost data":       {[seats]Answer{permitted, lost, lost}, all, false},
		"a named seat is silent":       {[seats]Answer{permitted, permitted, silent}, all, false},
		"a named seat has restarted":   {[seats]Answer{permitted, permitted, rebooted}, all, false},
		"a named seat has another":     {[seats]Answer{permitted, permitted, otherPermit}, all, false},
		"the third seat is left out":   {[seats]Answer{permitted, permitted, silent}, two, true},
		"one of two lost data":         {[seats]Answer{permitted, lost, permitted}, two, false},
	} {
		if quorum(c.answers, c.permit) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestWindowComesBackAfterClocksRanAhead(t *testing.T) {
	const now, horizon, year = 1_000_000, 1000, 31_536_000_000
	w, old, next := newWindow(horizon), verify.NewID(now, [10]byte{1}), verify.NewID(now+500, [10]byte{2})
	if !w.admit(old, 0, 0, now) || w.admit(old, 1, 0, now) || w.admit(verify.NewID(now+horizon+1, [10]byte{}), 1, 0, now) {
		t.Fatal("it must take a new id once, and none from far ahead")
	}
	if got := w.boundary(0, now+horizon); got != 0 {
		t.Fatalf("the boundary moved to %d within the horizon", got)
	}
	forgotten := w.boundary(0, now+year)
	w.forget(forgotten)
	if w.size != 0 || w.admit(old, 1, forgotten, now+500) || !w.admit(next, 1, forgotten, now+500) {
		t.Errorf("with the boundary at %d it must refuse the forgotten id and take a new one", forgotten)
	}
}

// A leader that went back to a snapshot has sent two values for one slot. Either may have been decided on the fast path.
func TestOfTwoLeadsAProposerTakesOnlyTheOneThatMayBeDecided(t *testing.T) {
	low, high, hedge := Proposal{topPriority, 1, Value{Now: 1}}, Proposal{topPriority, 1, Value{Now: 2}}, Proposal{5, 0, Value{Now: 3}}
	took := func(p Proposal, proven bool) Answer { return Answer{Step: firstStep, First: p, Proven: proven} }
	for name, c := range map[string]struct {
		answers [seats]Answer
		want    Proposal
	}{
		"one is silent":         {[seats]Answer{took(low, true), {}, took(high, true)}, Proposal{}},
		"one may have lost":     {[seats]Answer{took(low, true), took(high, false), took(high, true)}, Proposal{}},
		"two took the lesser":   {[seats]Answer{took(low, true), took(low, true), took(high, true)}, low},
		"neither had two votes": {[seats]Answer{took(low, true), took(hedge, true), took(high, true)}, high},
	} {
		core, _ := unproven(logtest.New("two leads"))
		s := core.slot(core.open())
		s.proposer = &proposer{step: firstStep, answers: c.answers}
		if core.takeAnswer(s, 2, c.answers[2]); s.decision != nil || s.proposer.proposal != c.want {
			t.Errorf("%s: it goes on with %+v", name, s.proposer)
		}
	}
}
