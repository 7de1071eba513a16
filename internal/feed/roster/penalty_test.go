package roster

import (
	"slices"
	"testing"
	"time"

	"tally/internal/feed/stripe"
)

func TestASlowRelayCannotEndItsPenaltyByGoingAway(t *testing.T) {
	o := newOffice(30)
	slow := o.Members[10]
	o.complainOf(slow.Name, false)
	o.follow(time.Minute)
	o.dead[slow.Name] = true
	o.follow(2 * Silence)
	clear(o.dead)
	o.Asked(o.now, slow)
	if o.follow(3 * Silence); len(o.with(Relay)) == 30 {
		t.Error("it is a relay again, with eight minutes of its penalty left")
	}
}

func TestARelayThatReturnsBeforeItIsAwayIsNotSlow(t *testing.T) {
	o := newOffice(30)
	stopped := o.Members[10]
	o.follow(time.Second)
	o.dead[stopped.Name] = true
	o.follow(Silence - time.Second)
	o.complainOf(stopped.Name, false)
	o.follow(time.Second)
	clear(o.dead)
	if o.follow(time.Minute); len(o.with(Relay)) != 30 {
		t.Error("a minute after its return it is still slow")
	}
}

func TestASilenceExcusesOnlyTheFirstOfTwoDemotions(t *testing.T) {
	o := newOffice(30)
	name := o.Members[10].Name
	for _, relays := range []int{30, 29} {
		o.follow(time.Second)
		o.dead[name] = true
		o.complainOf(name, false)
		o.follow(2 * Silence)
		clear(o.dead)
		o.Asked(o.now, o.Members[slices.IndexFunc(o.Members, func(m Member) bool { return m.Name == name })])
		if o.follow(time.Minute); len(o.with(Relay)) != relays {
			t.Errorf("%d relays, want %d", len(o.with(Relay)), relays)
		}
	}
}

// report has a learner say its lag, and whether it is behind, in each of some seconds.
func (o *office) report(name string, behind bool, lags ...time.Duration) {
	late := 0
	if behind {
		late = stripe.Count
	}
	for _, lag := range lags {
		o.Reported(o.now, name, lag, late)
		o.follow(time.Second)
	}
}

func TestARelayThatLosesGroundIsRelievedUntilItHasKeptUp(t *testing.T) {
	o := newOffice(30)
	name := o.Members[3].Name
	o.report(name, true, 9*time.Second, 8*time.Second, 7*time.Second)
	if len(o.with(Slow)) != 0 {
		t.Fatal("a relay that is catching up was relieved at once")
	}
	for _, relief := range []time.Duration{leastRelief, 2 * leastRelief} {
		o.report(name, true, 7100*time.Millisecond, 7200*time.Millisecond)
		o.report(name, false, 0)
		if o.follow(relief - Silence); !slices.Equal(o.with(Slow), []string{name}) {
			t.Fatalf("%v are slow, want only %s", o.with(Slow), name)
		}
		if o.follow(2 * Silence); len(o.with(Relay)) != 30 {
			t.Fatalf("it has kept up for %v, and is no relay", relief)
		}
	}
}

func TestNoRelayIsRelievedWhileMostAreBehind(t *testing.T) {
	o := newOffice(30)
	for _, m := range o.Members[:20] {
		o.Reported(o.now, m.Name, 500*time.Millisecond, stripe.Count)
	}
	if o.follow(2 * time.Second); len(o.with(Slow)) != 0 {
		t.Errorf("%v are slow", o.with(Slow))
	}
}

func TestRelievingARelayMovesOnlyOneOther(t *testing.T) {
	o := newOffice(200)
	homes := func() map[string]int {
		layout, homes := NewLayout(o.Roster, false), map[string]int{}
		for _, name := range o.with(Relay) {
			homes[name] = layout.Position(name).Home
		}
		return homes
	}
	for _, m := range slices.Backward(slices.Clone(o.Members[:25])) {
		before, moved := homes(), 0
		o.report(m.Name, true, 500*time.Millisecond)
		for name, home := range homes() {
			if home != before[name] {
				moved++
			}
		}
		if moved > 1 {
			t.Fatalf("relieving %s gave %d relays another stripe", m.Name, moved)
		}
	}
	if len(o.with(Slow)) != 25 {
		t.Errorf("%d are slow, want 25", len(o.with(Slow)))
	}
}

func TestTheRosterStandsWhileALargeHerdIsFarBehind(t *testing.T) {
	o := newOffice(60)
	report := func(lag time.Duration) {
		for _, m := range o.Members {
			o.Reported(o.now, m.Name, lag, 0)
		}
	}
	report(3 * Silence)
	o.complainOf(o.Members[10].Name, false)
	if o.follow(Silence); len(o.with(Slow)) != 0 {
		t.Fatal("the roster has changed, and no learner can read that")
	}
	report(0)
	if o.follow(Silence); len(o.with(Slow)) != 1 {
		t.Errorf("%v are slow once the herd is current, want one", o.with(Slow))
	}
}

func TestRelaysWithNoRoomAreRelievedBeforeTheyLag(t *testing.T) {
	o, members := newOffice(32), rosterOf(32).Members
	report := func(d time.Duration, usual float64, first ...float64) {
		for ; d > 0; d -= time.Second {
			for i, room := range append(first, slices.Repeat([]float64{usual}, len(members)-len(first))...) {
				o.HasRoom(o.now, members[i].Name, room)
			}
			o.follow(time.Second)
		}
	}
	report(time.Minute, 0.24, 0.16)
	report(time.Minute, 0.04, 0)
	report(Silence, 0.24)
	report(time.Second, 0.24, 0)
	if report(Silence, 0.24); len(o.with(Slow)) != 0 {
		t.Fatalf("%v are slow, though each had room, or no other had, or it lacked it only for a moment", o.with(Slow))
	}
	report(Silence, 0.24, 0.08, 0.04, 0.04, 0.04, 0.04)
	report(2*time.Minute, 0.24, 0.08, 0.16, 0.16, 0.16, 0.16)
	if slow := o.with(Slow); len(slow) != 32/sparedShare || slices.Contains(slow, members[0].Name) {
		t.Fatalf("%v are slow, want the four that had least room, and still have little as leaves", slow)
	}
	if report(leastRelief+2*Silence, 0.24); len(o.with(Relay)) != 32 {
		t.Errorf("%v are still slow once they have room", o.with(Slow))
	}
}

// What a learner reported as it was cut off comes first, and shows no lag.
func TestTheRosterWaitsForTheNewerReportsOfAHerdThatHasJustReturned(t *testing.T) {
	o := newOffice(60)
	o.follow(time.Second)
	o.complainOf(o.Members[10].Name, false)
	o.now = o.now.Add(2 * Silence)
	if o.follow(2 * time.Second); len(o.with(Slow)) != 0 {
		t.Fatal("the roster has changed, though the learners may be far behind")
	}
	if o.follow(2 * time.Second); len(o.with(Slow)) != 1 {
		t.Errorf("%v are slow once the herd has shown that it is current, want one", o.with(Slow))
	}
}

func TestANewlySeatedVoterLeavesSlowLearnersSlow(t *testing.T) {
	o := newOffice(30)
	spare, name := NewKeeper(o.now), o.Members[3].Name
	o.follow(2 * Silence)
	o.report(name, true, 500*time.Millisecond, 600*time.Millisecond)
	o.Keeper = spare
	if o.follow(2 * Silence); !slices.Equal(o.with(Slow), []string{name}) {
		t.Errorf("%v are slow, want %s", o.with(Slow), name)
	}
}
