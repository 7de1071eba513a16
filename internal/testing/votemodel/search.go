package votemodel

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// seen is all that one region can say once the faults are over.
type seen struct {
	there, vouched, rebooted, released, emptied, forgotten, onDisk bool
	value, prepared, recorded                                      values
}

type sight [3]seen

// sight also reports whether the promises demand progress. Absent is a seat whose region is down, or -1.
func (d Design) sight(s state, absent int) (all sight, promised bool) {
	whole := 0
	for seat, r := range s.regions {
		if seat == absent {
			continue
		}
		e := seen{there: true, rebooted: r.rebooted, emptied: r.emptied, forgotten: r.forgotten, value: r.value, onDisk: r.value != 0}
		e.vouched, e.released = !r.emptied && r.recorded&^r.value == 0, d.confirms && r.stage == released
		if d.keeps && r.rebooted && r.value == 0 && !r.emptied {
			e.vouched, e.value = true, r.recorded
		}
		if e.vouched && (absent < 0 || !r.rebooted) {
			whole++
		}
		if d.shows && (seat == 0 || d.tickets) {
			e.prepared, e.recorded = r.prepared, r.recorded
		}
		if r.forgotten {
			e.vouched, e.recorded = false, 0
		}
		all[seat] = e
	}
	return all, whole >= 2
}

func (s sight) onDisk() (held values) {
	for _, e := range s {
		if e.onDisk {
			held |= e.value
		}
	}
	return held
}

// Verdict is what a search finds.
type Verdict struct {
	States int
	Forks  int      // states with two certificates
	Stuck  []Faults // the least sets after which every rule of recovery forks or stops
}

// Search visits every history with at most some faults, beside a region that is down.
// A bound also hides the histories that those could be mistaken for, so only a search without one clears a design.
func (d Design) Search(maxFaults int) Verdict {
	reached := map[state]bool{{}: true}
	for todo := []state{{}}; len(todo) > 0; {
		from := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		move{d, from, maxFaults, func(s state) {
			if !reached[s] {
				reached[s], todo = true, append(todo, s)
			}
		}}.all()
	}
	verdict, certified := Verdict{States: len(reached)}, map[sight]values{}
	for s := range reached {
		c := s.signed[0]&s.signed[1] | s.signed[0]&s.signed[2] | s.signed[1]&s.signed[2]
		if c == 1|2 {
			verdict.Forks++
		}
		for absent := -1; absent < len(s.regions) && c != 0; absent++ {
			seen, _ := d.sight(s, absent)
			certified[seen] |= c
		}
	}
	stuck := map[Faults]bool{}
	for s := range reached {
		for absent := -1; absent < len(s.regions); absent++ {
			if seen, promised := d.sight(s, absent); promised && (certified[seen] == 1|2 || certified[seen]&^seen.onDisk() != 0) {
				stuck[s.faults.withDown(absent)] = true
			}
		}
	}
	for _, f := range slices.SortedFunc(maps.Keys(stuck), func(a, b Faults) int { return cmp.Or(a.count()-b.count(), cmp.Compare(a, b)) }) {
		if !slices.ContainsFunc(verdict.Stuck, func(fewer Faults) bool { return fewer&f == fewer }) {
			verdict.Stuck = append(verdict.Stuck, f)
		}
	}
	return verdict
}

func (f Faults) withDown(seat int) Faults {
	if seat < 0 {
		return f
	}
	return f | 1<<(down+seat)
}

func (f Faults) String() string {
	var faults []string
	for kind, what := range []string{" goes back", " loses power", "'s notary is emptied", "'s notary is rebooted", "'s region is down", " goes back again"} {
		for seat, who := range []string{"the leader", "a follower", "the other"} {
			if f&(1<<(3*kind+seat)) != 0 {
				faults = append(faults, who+what)
			}
		}
	}
	return strings.Join(faults, " + ")
}
