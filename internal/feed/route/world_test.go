package route

import (
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"time"

	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
)

// world runs the real policies of the learners, the sealer's flow and the roster's keeper on a simulated network.
// Messages take their time on the sender's uplink, on the way, and on the receiver's downlink. There are no packets.
type world struct {
	random *rand.Rand
	now    time.Duration
	events [][]func() // by their time, in grains

	rate, link float64 // bytes a second: of the log, and of each learner's link
	logged     float64
	costs      costs
	nodes      map[string]*node
	voters     []*node
	learners   []*node

	ends    []uint64 // the size at each certificate, of which there is one each millisecond
	flow    Flow
	density Density
	herd    Herd
	code    stripe.Code
	sealed  time.Duration
	next    time.Duration // no block goes before this
	keeper  *roster.Keeper
	roster  roster.Roster
	layout  *roster.Layout
	stale   []int // how many blocks were applied at each staleness, in milliseconds
	watched bool  // staleness is being counted
}

const (
	entryBytes = 1000
	oneWay     = 5 * time.Millisecond
	ms         = time.Millisecond
	grain      = 20 * time.Microsecond
)

// newWorld has its learners in the roster from the start. A link of zero is as good as unlimited.
func newWorld(seed uint64, learners int, rate, link float64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), now: grain, rate: rate, link: link, nodes: map[string]*node{}, ends: []uint64{0}, stale: make([]int, 5000)}
	w.keeper = roster.NewKeeper(w.clock())
	for _, name := range []string{"a", "b", "c"} {
		w.voters = append(w.voters, w.newNode(name, 0))
	}
	for i := range learners {
		name := w.join().name
		w.roster.Members = append(w.roster.Members, roster.Member{Name: name, Address: name, Place: uint32(i)})
	}
	w.amend(roster.Plan{})
	w.every(ms, w.certify)
	w.every(ms, w.seal)
	w.every(time.Second, w.keep)
	return w
}

func (w *world) clock() time.Time { return time.Unix(1e9, 0).Add(w.now) }

func (w *world) after(d time.Duration, do func()) {
	at := int((w.now + max(0, d) + grain - 1) / grain)
	for len(w.events) <= at {
		w.events = append(w.events, nil)
	}
	w.events[at] = append(w.events[at], do)
}

func (w *world) every(d time.Duration, do func()) { w.after(d, func() { do(); w.every(d, do) }) }

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += grain {
		at := int(w.now / grain)
		for i := 0; i < len(w.events[at]); i++ { // An event may add another to this very moment.
			w.events[at][i]()
		}
		w.events[at] = nil
	}
}

func (w *world) head() Holding {
	return Holding{Size: w.ends[len(w.ends)-1], Time: int64(len(w.ends) - 1)}
}

// certificateAt is the first certificate of at least a size.
func (w *world) certificateAt(size uint64) Holding {
	at := sort.Search(len(w.ends)-1, func(i int) bool { return w.ends[i] >= size })
	return Holding{Size: w.ends[at], Time: int64(at)}
}

func (w *world) certify() {
	w.logged += w.rate / 1000
	w.ends = append(w.ends, uint64(w.logged/entryBytes))
	for _, v := range w.voters {
		v.held = w.head()
		if len(w.ends)%16 == 0 {
			v.tellWatchers()
		}
	}
}

func (w *world) seal() {
	sealer, head := w.voters[0], w.head()
	var heads []Head
	for _, c := range sealer.callers {
		if c.subscription.Stripes != 0 && w.now-c.heardAt < 600*ms && c.heardAt > 0 {
			heads = append(heads, Head{c.applied, c.heardAt, c.openedAt})
		}
	}
	w.herd.Update(w.now, heads, head.Size)
	if w.now < w.next || !w.flow.Open(w.now, w.herd, head) || w.flow.Cursor == head.Size {
		return
	}
	end := w.certificateAt(min(head.Size, w.flow.Cursor+uint64(w.flow.BlockBytes()/entryBytes)))
	backlog := w.flow.Backlog(w.now, time.Duration(head.Time-end.Time)*ms)
	b := &Block{First: w.flow.Cursor, End: end.Size, Time: end.Time, Backlog: backlog, Sent: w.now}
	b.Bytes = int(b.End-b.First) * entryBytes
	sparse, woke := w.density.Sparse(w.layout.Len(), b.Bytes, b.Time)
	b.Code = w.code.Next(b.Bytes, w.now-w.sealed, backlog)
	if sparse {
		b.Code = w.code.NextSparse(b.Bytes, w.now-w.sealed)
	}
	w.code, w.sealed = b.Code, w.now
	switch {
	case woke:
		w.next = w.now + LinkTime
	case end.Size == head.Size:
		if w.next = w.now + Gather(w.layout.Len(), w.rate); sparse {
			w.next = max(w.next, w.now+w.flow.Rest(w.now))
		}
	case backlog: // The voters' latency is not simulated, so their budget stands at its ceiling.
		w.next = w.now + max(w.flow.Spacing(b.Bytes), time.Duration(float64(b.Bytes)/MostRate*float64(time.Second)))
	}
	if !woke {
		w.flow.Sent(w.now, end, b.Bytes)
	}
	sealer.blocks[b] = &copyOf{sealed: b, whole: true}
	sealer.pass(sealer.blocks[b], b.Chunks())
}

func (w *world) keep() {
	for _, n := range w.learners {
		if n.silent {
			continue
		}
		w.keeper.Heard(w.clock(), n.name)
		lag, late := time.Duration(w.head().Time-n.held.Time)*ms, n.policy.Status().Lateness()
		room := n.host.room(w.now)
		w.after(500*ms, func() { // It waits for a relay's own.
			w.keeper.Reported(w.clock(), n.name, lag, late)
			w.keeper.HasRoom(w.clock(), n.name, room)
		})
		if !n.policy.position.Listed {
			w.keeper.Asked(w.clock(), roster.Member{Name: n.name, Address: n.name})
		}
	}
	plan := w.keeper.Plan(w.clock(), w.roster)
	for _, m := range plan.Probe {
		w.keeper.Probed(m, !w.nodes[m.Name].silent && !w.nodes[m.Name].hidden)
	}
	if len(plan.Set) > 0 {
		w.amend(plan)
	}
}

func (w *world) amend(plan roster.Plan) {
	members := slices.Clone(w.roster.Members)
	for _, m := range plan.Set {
		if at := slices.IndexFunc(members, func(old roster.Member) bool { return old.Name == m.Name }); at >= 0 {
			members[at] = m
		} else {
			members = append(members, m)
		}
	}
	w.roster = roster.Roster{Version: w.roster.Version + 1, Members: members}
	w.keeper.Follow(w.clock(), w.roster)
	w.layout = roster.NewLayout(w.roster, false)
	for _, n := range w.learners {
		if n.host != nil {
			n.layouts = append(n.layouts, loggedLayout{w.layout, w.head().Size})
		} else {
			w.after(time.Duration(w.random.IntN(30))*ms, n.place)
		}
	}
}

func (w *world) newNode(name string, link float64) *node {
	n := &node{world: w, name: name, link: link, calls: map[string]*connection{}, blocks: map[*Block]*copyOf{}}
	w.nodes[name] = n
	return n
}

// join starts a learner that has the log so far, as from a backup.
func (w *world) join() *node {
	n := w.newNode("learner-"+strconv.Itoa(len(w.learners)), w.link)
	n.held, w.learners = w.head(), append(w.learners, n)
	n.start()
	return n
}

// some picks learners that are sound.
func (w *world) some(count int) (nodes []*node) {
	for _, i := range w.random.Perm(len(w.learners)) {
		if n := w.learners[i]; len(nodes) < count && !n.silent && !n.excused {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// measure runs, and gives the sound learners' staleness at the 99th percentile, from each block's oldest entry.
func (w *world) measure(d time.Duration) time.Duration {
	return w.measureDuring(func() { w.run(d) })
}

func (w *world) measureDuring(run func()) time.Duration {
	clear(w.stale)
	w.watched = true
	run()
	for _, n := range w.learners { // What is still missing counts too.
		n.count(w.head())
	}
	w.watched = false
	total := 0
	for _, n := range w.stale {
		total += n
	}
	for at, seen := 0, 0; ; at++ {
		seen += w.stale[at]
		if seen >= total*99/100 {
			return time.Duration(at) * ms
		}
	}
}

// awaitCurrent runs until every learner that is not silent is within 150 ms of the log, and returns how long that took.
func (w *world) awaitCurrent(limit time.Duration) time.Duration {
	began := w.now
	for w.now-began < limit && slices.ContainsFunc(w.learners, func(n *node) bool { return !n.silent && w.head().Time-n.held.Time > 150 }) {
		w.run(20 * ms)
	}
	return w.now - began
}
