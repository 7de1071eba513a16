package roster

import (
	"slices"
	"testing"
	"time"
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
