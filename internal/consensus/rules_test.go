package consensus

import (
	"slices"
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
	proven, rebooted, lost, silent := Answer{Step: 4, Proven: true}, Answer{Step: 4}, Answer{Step: 4, Lost: true}, Answer{}
	for answers, want := range map[[seats]Answer]bool{
		{proven, proven, silent}: true, {proven, rebooted, silent}: false, {proven, silent, silent}: false,
		{rebooted, rebooted, rebooted}: true, {rebooted, rebooted, lost}: true, {proven, lost, lost}: false,
	} {
		if quorum(answers) != want {
			t.Errorf("%+v: want %v", answers, want)
		}
	}
}

func TestAssess(t *testing.T) {
	log := logtest.New("assess")
	retired := log.History().Membership().Seats[0].Key
	log.Readmit(0)
	key := log.History().Membership().Seats[0].Key
	mark := &Mark{key, Write{7, 100}}
	for name, c := range map[string]struct {
		mark    *Mark
		stamp   Stamp
		keys    []verify.PublicKey
		damaged bool
		want    Cause
		lost    bool
	}{
		"restart":                           {mark, Stamp{Write: Write{7, 100}}, []verify.PublicKey{key}, false, "", false},
		"crash between sync and mark":       {mark, Stamp{Write: Write{7, 103}}, []verify.PublicKey{key}, false, "", false},
		"crash before a start's first mark": {mark, Stamp{Write: Write{8, 1}, From: mark.Write}, []verify.PublicKey{key}, false, "", false},
		"one sync short":                    {mark, Stamp{Write: Write{7, 99}}, []verify.PublicKey{key}, false, CauseRollback, true},
		"a longer run of another process":   {mark, Stamp{Write: Write{6, 500}}, []verify.PublicKey{key}, false, CauseRollback, true},
		"a loss that a crash interrupted":   {&Mark{}, Stamp{}, []verify.PublicKey{key}, false, CauseRollback, true},
		"reboot":                            {nil, Stamp{Write: Write{7, 100}}, []verify.PublicKey{key}, false, CauseNoMark, false},
		"restore":                           {mark, Stamp{}, nil, false, CauseNoKeys, true},
		"damage":                            {mark, Stamp{Write: Write{7, 100}}, []verify.PublicKey{key}, true, CauseDamaged, true},
		"replaced key":                      {&Mark{retired, mark.Write}, Stamp{Write: Write{7, 100}}, []verify.PublicKey{retired}, false, CauseReplaced, false},
	} {
		got := Assess(c.mark, []Record{c.stamp}, c.keys, c.damaged, log.History())
		if got.Cause != c.want || got.Lost != c.lost || (got.Key == key) != (c.want == "") {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAKeyIsErasedOnlyOnceALaterOneIsListed(t *testing.T) {
	log := logtest.New("keys")
	first, void, pending := log.History().Membership().Seats[0].Key, verify.PublicKey{1}, verify.PublicKey{2}
	if keys := []verify.PublicKey{first, void, pending}; !slices.Equal(KeysToKeep(keys, log.History()), keys) {
		t.Error("a key was erased while the first is listed")
	}
	log.Readmit(0)
	second := log.History().Membership().Seats[0].Key
	if got := KeysToKeep([]verify.PublicKey{first, void, second, pending}, log.History()); !slices.Equal(got, []verify.PublicKey{second, pending}) {
		t.Errorf("kept %v", got)
	}
	if got := KeysToKeep([]verify.PublicKey{first, pending}, log.History()); !slices.Equal(got, []verify.PublicKey{pending}) {
		t.Errorf("a rolled-back disk kept %v", got)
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
