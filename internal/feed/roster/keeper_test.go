package roster

import (
	"slices"
	"testing"
	"time"
)

// office is a keeper with its roster, and learners that report and answer unless they are dead.
type office struct {
	*Keeper
	Roster
	now  time.Time
	dead map[string]bool
	mute map[string]bool // they answer, but their reports are lost
}

func newOffice(count int) *office {
	now := time.Unix(1e9, 0)
	return &office{Keeper: NewKeeper(now), Roster: rosterOf(count), now: now, dead: map[string]bool{}, mute: map[string]bool{}}
}

func (o *office) pass(d time.Duration) {
	for end := o.now.Add(d); o.now.Before(end); o.now = o.now.Add(time.Second) {
		for _, m := range o.Members {
			if !o.dead[m.Name] && !o.mute[m.Name] {
				o.Heard(o.now, m.Name)
			}
		}
		plan := o.Plan(o.now, o.Roster)
		for _, m := range plan.Probe {
			o.Probed(m, !o.dead[m.Address])
		}
		o.Members = append(slices.DeleteFunc(o.Members, func(old Member) bool {
			return slices.Contains(plan.Delete, old.Name) || slices.ContainsFunc(plan.Set, func(m Member) bool { return m.Name == old.Name })
		}), plan.Set...)
	}
}

func (o *office) with(standing Standing) (names []string) {
	for _, m := range o.Members {
		if m.Standing == standing {
			names = append(names, m.Name)
		}
	}
	return names
}

func TestOnlyALearnerThatDoesNotAnswerIsAway(t *testing.T) {
	o := newOffice(30)
	dead := o.Members[3].Name
	o.dead[dead], o.mute[o.Members[4].Name] = true, true
	o.pass(2 * Silence)
	if !slices.Equal(o.with(Away), []string{dead}) {
		t.Fatalf("%v are away", o.with(Away))
	}
	o.Asked(o.now, Member{Name: "new", Address: "new"})
	o.pass(2 * time.Second)
	if o.Members[len(o.Members)-1].Place != 30 {
		t.Errorf("a newcomer is %+v, and place 3 is still another's", o.Members[len(o.Members)-1])
	}
	o.now = o.now.Add(forgotten)
	o.pass(time.Second)
	if len(o.Members) != 30 {
		t.Errorf("a week later there are %d rows", len(o.Members))
	}
}

func TestAnOutageOfMostLearnersChangesNothing(t *testing.T) {
	o := newOffice(30)
	for _, m := range o.Members[:20] {
		o.dead[m.Name] = true
	}
	o.pass(time.Minute)
	if len(o.with(Relay)) != 30 {
		t.Errorf("%v are away", o.with(Away))
	}
}

func TestThoseWhoColludeDemoteFewAndNotForLong(t *testing.T) {
	o := newOffice(100)
	accuse := func(by []Member) {
		for _, victim := range slices.Clone(o.Members[10:]) {
			for _, accuser := range by {
				o.Complain(o.now, accuser.Name, victim.Name, true)
			}
		}
		o.pass(2 * time.Second)
	}
	accuse(o.Members[:accusers-1])
	if len(o.with(Liar)) != 0 {
		t.Errorf("too few accusers have demoted %v", o.with(Liar))
	}
	accuse(slices.Clone(o.Members[:accusers]))
	if len(o.with(Liar)) != mostAccused {
		t.Errorf("%d accusers have demoted %v", accusers, o.with(Liar))
	}
	o.pass(penalty + Silence)
	if len(o.with(Relay)) != 100 {
		t.Errorf("after the penalty, %v are still leaves", o.with(Liar))
	}
}

func TestALearnerThatAnswersLateBecomesARelay(t *testing.T) {
	o := newOffice(0)
	o.dead["slow:1"] = true
	o.Asked(o.now, Member{Name: "slow", Address: "slow:1"})
	o.pass(3 * time.Second)
	if len(o.with(Unreachable)) != 1 {
		t.Fatalf("got %+v", o.Members)
	}
	clear(o.dead)
	o.pass(3 * Silence)
	if len(o.with(Relay)) != 1 {
		t.Errorf("got %+v", o.Members)
	}
}

func TestWhenAllAreSlowFewAreRelieved(t *testing.T) {
	o := newOffice(80)
	for i, m := range o.Members {
		for by := 1; by <= accusers; by++ {
			o.Complain(o.now.Add(time.Second), o.Members[(i+by)%80].Name, m.Name, false)
		}
	}
	if o.pass(Silence); len(o.with(Slow)) != 80/demotedShare+1 {
		t.Errorf("%d of 80 are leaves", len(o.with(Slow)))
	}
	hidden := &o.Members[slices.IndexFunc(o.Members, func(m Member) bool { return m.Standing == Relay })]
	hidden.Address, o.dead["behind a firewall"] = "behind a firewall", true
	name := hidden.Name
	if o.pass(2 * Silence); !slices.Equal(o.with(Unreachable), []string{name}) {
		t.Errorf("%s cannot be called, and the unreachable are %v", name, o.with(Unreachable))
	}
}

// complainOf has enough learners say that one is late, or that it lied.
func (o *office) complainOf(name string, lied bool) {
	for _, accuser := range o.Members[:accusers] {
		o.Complain(o.now, accuser.Name, name, lied)
	}
}

// follow lets time pass, and shows the keeper each second's roster.
func (o *office) follow(d time.Duration) {
	for range d / time.Second {
		o.pass(time.Second)
		o.Version++
		o.Follow(o.now, o.Roster)
	}
}

func TestAPenaltyOutlastsAnotherAddressOrKind(t *testing.T) {
	for name, evade := range map[string]func(*Member){
		"address": func(m *Member) { m.Address = "elsewhere" },
		"kind":    func(m *Member) { m.Thin = true },
	} {
		o := newOffice(30)
		slow := o.Members[10]
		o.complainOf(slow.Name, false)
		o.follow(time.Second)
		evade(&slow)
		o.Asked(o.now, slow)
		o.pass(Silence)
		if row := o.Members[len(o.Members)-1]; row.Standing != Slow || row.Address != slow.Address || row.Thin != slow.Thin {
			t.Errorf("%s: its row is %+v", name, row)
		}
		if o.pass(penalty); len(o.with(Relay)) != 30 {
			t.Errorf("%s: after the penalty, %v are still leaves", name, o.with(Slow))
		}
	}
}

func TestOnlyALiarsPenaltyOutlastsAnAbsence(t *testing.T) {
	for lied, want := range map[bool]Standing{false: Relay, true: Liar} {
		o := newOffice(30)
		stopped := o.Members[10]
		o.dead[stopped.Name] = true
		o.complainOf(stopped.Name, lied) // before its silence is noticed
		o.follow(2 * Silence)
		clear(o.dead)
		o.Asked(o.now, stopped)
		if o.follow(3 * Silence); !slices.Contains(o.with(want), stopped.Name) {
			t.Errorf("it should be a %v, and its row is %+v", want, o.Members[len(o.Members)-1])
		}
		if o.pass(penalty); len(o.with(Relay)) != 30 {
			t.Errorf("after the penalty, its row is %+v", o.Members[len(o.Members)-1])
		}
	}
}

func TestAPenaltyEndsForOneThatCannotBeCalled(t *testing.T) {
	o := newOffice(30)
	o.Members[10].Address, o.dead["behind a firewall"] = "behind a firewall", true
	hidden := o.Members[10].Name
	o.complainOf(hidden, false)
	if o.pass(penalty + Silence); !slices.Equal(o.with(Unreachable), []string{hidden}) {
		t.Errorf("its row is %+v", o.Members[len(o.Members)-1])
	}
}

func TestALearnerReturnsThoughAFastClockDatedItsAbsence(t *testing.T) {
	o := newOffice(30)
	absent := o.Members[3]
	o.dead[absent.Name] = true
	o.pass(2 * Silence)
	o.Members[len(o.Members)-1].Since += time.Hour.Milliseconds() // A row that was set comes last.
	clear(o.dead)
	o.Asked(o.now, absent)
	if o.pass(2 * time.Second); len(o.with(Away)) > 0 {
		t.Error("it is still away")
	}
}
