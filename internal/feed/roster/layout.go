package roster

import (
	"hash/fnv"
	"slices"

	"tally/internal/feed/stripe"
)

// Voters stands for all three voters, where an address would name one source.
const Voters = ""

const (
	// fan is how many children a relay has if all learners relay: as many as it has parents.
	fan = stripe.Count
	// leastFan keeps a stripe that has no relay of its own from becoming a chain of helpers with one child each.
	leastFan = 4

	none = -1
)

// Layout is one forest: a tree for each stripe, over the learners that are not away.
//
// Each relay belongs to one stripe, and is a leaf in the others. Leaves are shuffled anew for each stripe, so
// no two learners lose the same stripes when a relay fails. A learner that joins moves a few dozen links,
// whatever the size of the roster.
type Layout struct {
	members []Member // by place, with gaps closed
	index   map[string]int32
	home    []uint8 // the stripe that each member relays, or would
	trees   [stripe.Count]tree
	weight  []int32 // the members whose way up leads through this one, and itself
	load    []int32 // children
}

// tree is one stripe. Its members stand in a row: the head, the other relays, and the leaves.
type tree struct {
	row    []int32 // the member at each rank
	rank   []int32 // of each member
	parent []int32 // the rank above each rank; none for those that the voters feed
	relays int32
}

// share gives a relay some children in one stripe.
type share struct{ relay, children int32 }

// NewLayout lays out the full learners or the thin ones.
func NewLayout(r Roster, thin bool) *Layout {
	places := byPlace(r, thin)
	l := &Layout{index: map[string]int32{}}
	for _, place := range closeGaps(places, func(m *Member) bool { return m.Standing != Away }) {
		l.index[places[place].Name] = int32(len(l.members))
		l.members, l.home = append(l.members, *places[place]), append(l.home, uint8(place%stripe.Count))
	}
	var relays []int32
	for i, place := range closeGaps(places, func(m *Member) bool { return m.Standing == Relay }) {
		relay := l.index[places[place].Name]
		relays, l.home[relay] = append(relays, relay), uint8(i%stripe.Count)
	}
	l.load = make([]int32, len(l.members))
	for s, shares := range l.deal(relays) {
		l.trees[s] = plant(s, len(l.members), shares)
	}
	l.weigh()
	return l
}

// byPlace has nil for a free place. If two rows claim one place, the later name goes to the end.
func byPlace(r Roster, thin bool) (places []*Member) {
	var clashed []*Member
	for i := range r.Members {
		m := &r.Members[i]
		if m.Thin != thin {
			continue
		}
		places = append(places, make([]*Member, max(0, int(m.Place)+1-len(places)))...)
		if places[m.Place] == nil {
			places[m.Place] = m
		} else {
			clashed = append(clashed, m)
		}
	}
	return append(places, clashed...)
}

// closeGaps lists the places that keep accepts. Each stands at its own index, but that the last ones fill the gaps.
func closeGaps(places []*Member, keep func(*Member) bool) (list []int) {
	kept := func(place int) bool { return places[place] != nil && keep(places[place]) }
	for at, last := 0, len(places)-1; at <= last; at++ {
		if kept(at) {
			list = append(list, at)
			continue
		}
		for last > at && !kept(last) {
			last--
		}
		if last > at {
			list = append(list, last)
			last--
		}
	}
	return list
}

// deal shares out every stripe's edges, so that all relays have about as many children.
func (l *Layout) deal(relays []int32) (shares [stripe.Count][]share) {
	if len(relays) == 0 {
		return shares
	}
	edges := int32(len(l.members) - 1)
	most := (stripe.Count*edges + int32(len(relays)) - 1) / int32(len(relays))
	var left [stripe.Count]int32
	give := func(s int, relay, room int32) {
		if n := min(left[s], room); n > 0 {
			shares[s], left[s], l.load[relay] = append(shares[s], share{relay, n}), left[s]-n, l.load[relay]+n
		}
	}
	for s := range left {
		left[s] = edges
	}
	// The first pass does not depend on the share of relays, so most links stay when that changes.
	for _, limit := range []int32{min(most, fan), most} {
		for i, relay := range relays {
			give(i%stripe.Count, relay, limit-l.load[relay])
		}
	}
	helper := 0
	for s := range left {
		least := int32(0)
		if s >= len(relays) {
			least = leastFan
		}
		for left[s] > 0 {
			relay := relays[helper%len(relays)]
			if room := most - l.load[relay]; room > 0 {
				give(s, relay, max(room, least))
			} else {
				helper++
			}
		}
	}
	return shares
}

// plant puts a stripe's relays at the front of a shuffled row, and hands out the ranks behind the head as their children.
func plant(s, members int, shares []share) tree {
	t := tree{row: make([]int32, members), rank: make([]int32, members), parent: slices.Repeat([]int32{none}, members)}
	// Shuffling from the inside out means that one more member moves only one other.
	for i := range int32(members) {
		t.row[i], t.rank[i] = i, i
		t.swap(i, int32(mix(uint64(s)<<32|uint64(i))%uint64(i+1)))
	}
	next := 1
	for _, share := range shares {
		if t.rank[share.relay] >= t.relays {
			t.swap(t.relays, t.rank[share.relay])
			t.relays++
		}
		for range share.children {
			t.parent[next] = t.rank[share.relay]
			next++
		}
	}
	return t
}

func (t *tree) swap(a, b int32) {
	t.row[a], t.row[b] = t.row[b], t.row[a]
	t.rank[t.row[a]], t.rank[t.row[b]] = a, b
}

// above is the member that feeds one, or none.
func (t *tree) above(member int32) int32 {
	if parent := t.parent[t.rank[member]]; parent != none {
		return t.row[parent]
	}
	return none
}

// mix is the output function of SplitMix64. Every release must derive the same layout, so no library's generator will do.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (l *Layout) up(member int32) int32 { return l.trees[l.home[member]].above(member) }

func (l *Layout) weigh() {
	l.weight = make([]int32, len(l.members))
	for i := range int32(len(l.members)) {
		for at := i; at != none; at = l.up(at) {
			l.weight[at]++
		}
	}
}

// Source is where one learner gets one stripe.
type Source struct {
	Parent string // an address, or Voters
	// Fallbacks are tried in order while the parent is late. Those near the top of a tree have them,
	// because there the stripe would otherwise be lost to all. Each has about two learners that may turn to it.
	Fallbacks []string
	Relayed   bool // the learner has children in this stripe
}

// Position is one learner's part in a layout.
type Position struct {
	// Listed is false for a learner that the layout lacks. If there are relays, it is given some to ask all the same.
	Listed   bool
	DialsOut bool     // nobody can call it
	Sources  []Source // by stripe, or nil
	Home     int      // the stripe whose sources take its nonces and reports towards the voters
	Children int
	Hops     int // from the voters, on the longest stripe
	Learners int // in the forest
}

// Position gives the sources of the learner with a name.
func (l *Layout) Position(name string) Position {
	member, listed := l.index[name]
	if !listed {
		return l.guest(name)
	}
	p := Position{Listed: true, Home: int(l.home[member]), Children: int(l.load[member]), Learners: len(l.members)}
	p.DialsOut = l.members[member].Standing == Unreachable
	for s := range l.trees {
		t, hops := &l.trees[s], 0
		p.Sources = append(p.Sources, l.source(t, t.rank[member]))
		for at := member; at != none; at = t.above(at) {
			hops++
		}
		p.Hops = max(p.Hops, hops)
	}
	return p
}

func (l *Layout) source(t *tree, rank int32) Source {
	parent := t.parent[rank]
	source := Source{Parent: Voters, Relayed: rank < t.relays}
	if parent == none {
		return source
	}
	source.Parent = l.members[t.row[parent]].Address
	if source.Relayed || parent == 0 {
		for above := rank / 2; above > 0; above /= 2 {
			if m := l.members[t.row[above]]; above != parent && m.Standing == Relay {
				source.Fallbacks = append(source.Fallbacks, m.Address)
			}
		}
		source.Fallbacks = append(source.Fallbacks, Voters)
	}
	return source
}

func (l *Layout) guest(name string) Position {
	hash := fnv.New64()
	_, _ = hash.Write([]byte(name)) // It never fails.
	p := Position{Home: int(hash.Sum64() % stripe.Count), Learners: len(l.members)}
	for s, t := range l.trees {
		if t.relays == 0 {
			return Position{Learners: len(l.members)}
		}
		relay := t.row[mix(hash.Sum64()+uint64(s))%uint64(t.relays)]
		p.Sources = append(p.Sources, Source{Parent: l.members[relay].Address})
	}
	return p
}

// Len is the number of learners in the forest.
func (l *Layout) Len() int { return len(l.members) }

// Rank is a learner's place in one stripe's row, which has the relays first and the leaves in an order of its own. Guests come last.
func (l *Layout) Rank(name string, s int) int {
	member, listed := l.index[name]
	if !listed {
		return len(l.members)
	}
	return int(l.trees[s].rank[member])
}

// Fed is the stripes that a learner gets from a parent, both by name. Voters names the voters.
func (l *Layout) Fed(child, parent string) (stripes stripe.Set) {
	member, listed := l.index[child]
	if !listed {
		return 0
	}
	for s := range l.trees {
		if l.nameOf(l.trees[s].above(member)) == parent {
			stripes |= 1 << s
		}
	}
	return stripes
}

func (l *Layout) nameOf(member int32) string {
	if member == none {
		return Voters
	}
	return l.members[member].Name
}

// Seat is a learner's place in its home stripe.
type Seat struct {
	Stripe   int
	Parent   string // a name, or Voters
	Children int    // in all stripes
	Weight   int    // the learners whose nonces and reports pass through it, itself included
}

// Seat describes the learner with a name, if the layout has it.
func (l *Layout) Seat(name string) (Seat, bool) {
	member, listed := l.index[name]
	if !listed {
		return Seat{}, false
	}
	return Seat{int(l.home[member]), l.nameOf(l.up(member)), int(l.load[member]), int(l.weight[member])}, true
}
