package roster

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tally/internal/feed/stripe"
)

func rosterOf(count int) (r Roster) {
	for i := range count {
		name := fmt.Sprintf("learner-%05d", i)
		r.Members = append(r.Members, Member{Name: name, Address: name, Place: uint32(i)})
	}
	return r
}

// shape checks that every stripe reaches every learner, and gives the most children and hops.
func shape(t *testing.T, r Roster) (children, hops int) {
	t.Helper()
	l, fed := NewLayout(r, false), map[string]int{}
	for _, m := range l.members {
		p := l.Position(m.Name) // It would not return if the parents made a loop.
		hops = max(hops, p.Hops)
		for s, source := range p.Sources {
			fed[source.Parent]++
			if !l.Fed(m.Name, source.Parent).Has(s) || source.Relayed && m.Standing != Relay {
				t.Fatalf("%d members: stripe %d of %+v comes from %+v", len(r.Members), s, m, source)
			}
		}
	}
	for _, m := range l.members {
		children = max(children, fed[m.Name])
		if fed[m.Name] != l.Position(m.Name).Children {
			t.Fatalf("%d members: %s has %d children, and thinks it has %d", len(r.Members), m.Name, fed[m.Name], l.Position(m.Name).Children)
		}
	}
	if children > 0 && fed[Voters] != stripe.Count {
		t.Fatalf("%d members: the voters send %d stripes", len(r.Members), fed[Voters])
	}
	return children, hops
}

func TestNobodyHasMoreThanTwentyChildren(t *testing.T) {
	sizes := []int{399, 400, 401, 993, 1000, 10_000}
	for count := range 130 {
		sizes = append(sizes, count)
	}
	for _, count := range sizes {
		mostChildren, mostHops := 20, 4
		if count < stripe.Count {
			mostChildren = 22
		} else if count > 8000 {
			mostHops = 5
		}
		if children, hops := shape(t, rosterOf(count)); children > mostChildren || hops > mostHops {
			t.Errorf("%d members: %d children, %d hops", count, children, hops)
		}
	}
}

func TestLeavesAndGapsAreSharedOut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		r, present, relays := rosterOf(1+random.IntN(150)), 0, 0
		share := random.Float64()
		for i := range r.Members {
			m := &r.Members[i]
			if random.Float64() < share {
				m.Standing, m.Place = Standing(random.IntN(int(standings))), uint32(random.IntN(200))
			}
			if m.Standing != Away {
				present++
			}
			if m.Standing == Relay {
				relays++
			}
		}
		if children, hops := shape(t, r); relays > 0 && children > stripe.Count*present/relays+leastFan || hops > 5 {
			t.Errorf("%d relays among %d: %d children, %d hops", relays, present, children, hops)
		}
	}
}

func moved(before, after Roster) (links int) {
	was, is := NewLayout(before, false), NewLayout(after, false)
	for _, m := range is.members {
		if old := was.Position(m.Name); old.Listed {
			for s, source := range is.Position(m.Name).Sources {
				if source.Parent != old.Sources[s].Parent {
					links++
				}
			}
		}
	}
	return links
}

func TestOneChangeMovesFewLinks(t *testing.T) {
	for count := 990; count < 1010; count++ {
		away, leaf := rosterOf(count), rosterOf(count)
		away.Members[count%37].Standing, leaf.Members[count%37].Standing = Away, Slow
		for what, after := range map[string]Roster{"joins": rosterOf(count + 1), "is away": away, "is a leaf": leaf} {
			if links := moved(rosterOf(count), after); links > 250 {
				t.Errorf("when one of %d %s, %d of %d links move", count, what, links, stripe.Count*count)
			}
		}
	}
}

// Nodes of different releases must agree on who feeds whom.
func TestTheLayoutIsPinned(t *testing.T) {
	var parents []string
	for _, source := range NewLayout(rosterOf(450), false).Position("learner-00123").Sources[:5] {
		parents = append(parents, strings.TrimPrefix(source.Parent, "learner-00"))
	}
	if got, want := strings.Join(parents, " "), "080 241 122 003 244"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Member{Address: "a:1", Thin: true, Place: 7, Standing: Liar, Since: 9}.Value())
	f.Fuzz(func(t *testing.T, value []byte) {
		if m, err := Parse("name", value); err == nil && !bytes.Equal(m.Value(), value) {
			t.Errorf("%x is read as %+v", value, m)
		}
	})
}
