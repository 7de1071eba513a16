package route

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
)

// node does for a policy what package mesh does, with sizes in place of bytes.
type node struct {
	*world
	name     string
	link     float64
	up, down time.Duration // when each direction of the link is free
	sent     int
	received int   // counted only on a host
	host     *host // nil if work takes no time
	applying bool
	stood    []Holding
	layouts  []loggedLayout // that its log has yet to reach; only on a host
	spent    time.Duration  // until when a voter's budget is used up

	silent  bool // it sends and hears nothing
	hidden  bool // nobody can call it
	excused bool // its staleness is not counted
	waiting []func()

	policy  *Learner // nil on a voter
	held    Holding
	calls   map[string]*connection
	callers []*connection
	blocks  map[*Block]*copyOf
	fetched []*Range
	timerAt time.Duration
}

type loggedLayout struct {
	*roster.Layout
	index uint64
}

type connection struct {
	caller, server    *node
	open              bool
	subscription      Subscription
	applied           uint64
	heardAt, openedAt time.Duration
	pipe
}

// copyOf is one node's copy of a sealed block.
type copyOf struct {
	sealed *Block
	record Block
	passed stripe.Set
	whole  bool
}

// send delivers in order. What is sent to or by a silent node waits, as it does in TCP's buffers, but for chunks that go stale.
func (n *node) send(to *node, bytes int, deliver func()) {
	n.whenHeard(func() {
		n.sent += bytes
		n.up = max(n.up, n.now) + n.takes(bytes)
		n.after(n.up-n.now+oneWay, func() {
			to.whenHeard(func() {
				to.down = max(to.down, n.now-to.takes(bytes)) + to.takes(bytes)
				n.after(max(0, to.down-n.now), deliver)
			})
		})
	})
}

func (n *node) takes(bytes int) time.Duration {
	if n.link == 0 {
		return time.Duration(bytes) // a gigabyte a second
	}
	return time.Duration(float64(bytes) / n.link * float64(time.Second))
}

func (n *node) whenHeard(do func()) {
	if !n.silent {
		do()
	} else if len(n.waiting) < 400 { // about 300 ms of chunks
		n.waiting = append(n.waiting, do)
	}
}

func (n *node) silence() { n.silent, n.excused = true, true }

func (n *node) resume() {
	waiting := n.waiting
	n.silent, n.waiting = false, nil
	for _, do := range waiting {
		do()
	}
	// Messages were dropped above that TCP would have kept, so the links begin again.
	if len(waiting) == 400 {
		n.reset()
	}
	for _, c := range slices.Concat(n.callers, n.ownCalls()) {
		c.write()
	}
	n.step(func() {})
}

// reset ends all the node's connections, as a restart does.
func (n *node) reset() {
	for _, c := range slices.Concat(n.callers, n.ownCalls()) {
		c.close()
		if c.caller.calls[c.server.name] == c {
			c.caller.dial(c.server.name, 200*ms)
			c.caller.step(func() { c.caller.policy.Down(n.now, c.server.name) })
		}
	}
}

func (n *node) ownCalls() (calls []*connection) {
	for _, p := range n.policy.peers {
		calls = append(calls, n.calls[p.address])
	}
	return calls
}

func (c *connection) close() {
	c.open = false
	c.server.callers = slices.DeleteFunc(c.server.callers, func(other *connection) bool { return other == c })
	c.server.noteCallers()
}

func (n *node) noteCallers() {
	var served stripe.Set
	for _, c := range n.callers {
		served |= c.subscription.Stripes
	}
	if n.policy != nil {
		n.policy.Serves(served)
	}
}

func (n *node) start() {
	n.policy = NewLearner(n, rand.New(rand.NewPCG(n.random.Uint64(), 0)), n.held, nil)
	n.policy.Frugal = true
	n.policy.SetExact(true)
	n.policy.SetVoters([]string{"a", "b", "c"})
	n.after(0, n.place)
	n.every(200*ms, func() { n.acknowledge() })
}

func (n *node) place() { n.step(func() { n.policy.Place(n.now, n.layout.Position(n.name)) }) }

func (n *node) step(report func()) {
	report()
	if n.policy.stale { // Otherwise nothing has become whole.
		n.apply()
	}
	n.policy.Step(n.now)
	if due := n.policy.Due(); n.timerAt <= n.now || due < n.timerAt {
		n.timerAt = due
		n.after(due-n.now, func() {
			if n.timerAt == due {
				n.work(0, func() { n.step(func() {}) })
			}
		})
	}
}

func (n *node) acknowledge() {
	if c := n.calls["a"]; c != nil && c.open && !n.silent {
		size := n.held.Size
		n.send(c.server, 30, func() { c.applied, c.heardAt = size, n.now })
	}
}

func (n *node) apply() {
	if n.host != nil {
		n.applySlowly()
		return
	}
	for next := n.following(n.held); next != n.held; next = n.following(n.held) {
		n.advance(next)
	}
}

// following is where the blocks and ranges at hand take a log next. A host takes them one at a time.
func (n *node) following(held Holding) Holding {
	next, reached := held, held.Size
	take := func(first uint64, end, certified Holding) (more bool) {
		if first > reached || end.Size <= reached && certified.Size <= next.Size || n.host != nil && next != held {
			return false
		}
		if reached = max(reached, end.Size); certified.Size > next.Size {
			next = certified
		}
		return true
	}
	for more := true; more && next == held; {
		more = false
		for _, b := range n.policy.blocks {
			end := Holding{Size: b.End, Time: b.Time}
			more = b.Whole() && take(b.First, end, end) || more
		}
		for _, r := range n.policy.ranges {
			more = r.done && take(r.first, Holding{Size: r.end}, Holding{Size: r.Certified, Time: r.time}) || more
		}
	}
	return next
}

// storedAt is the first certificate of at least a size that the node can serve. On a host it has only those at which its log has stood.
func (n *node) storedAt(size uint64) Holding {
	if at := sort.Search(len(n.stood), func(i int) bool { return n.stood[i].Size >= size }); at > 0 && at < len(n.stood) {
		return n.stood[at]
	}
	return n.certificateAt(size)
}

func (n *node) storedBefore(size uint64) Holding {
	if at := sort.Search(len(n.stood), func(i int) bool { return n.stood[i].Size >= size }); at > 0 {
		return n.stood[at-1]
	}
	at := n.certificateAt(size).Time - 1
	return Holding{Size: n.ends[at], Time: at}
}

func (n *node) advance(next Holding) {
	if n.host != nil {
		n.stood = append(n.stood, next)
	}
	n.count(next)
	n.held = next
	n.policy.Applied(n.now, next)
	for ; len(n.layouts) > 0 && n.layouts[0].index <= next.Size; n.layouts = n.layouts[1:] {
		n.policy.Place(n.now, n.layouts[0].Position(n.name))
	}
	n.tellWatchers()
	n.acknowledge()
}

// count notes the staleness of each 16 ms of the log up to a head that the node is about to have.
func (n *node) count(next Holding) {
	for at := n.held.Time + 1; n.watched && !n.excused && at <= next.Time; at += 16 {
		n.stale[min(len(n.stale)-1, max(0, int(n.now/ms)-int(at)))]++
	}
}

func (n *node) tellWatchers() {
	for _, c := range n.callers {
		if c.subscription.Watch {
			c.answer(30, func() {})
		}
	}
}

// answer sends something to the caller, with what the server holds.
func (c *connection) answer(bytes int, deliver func()) {
	c.carry(letter{bytes: bytes, deliver: deliver}, false)
}

func (c *connection) carry(l letter, slow bool) {
	if c.caller.host != nil {
		c.post(l, slow)
		return
	}
	deliver := c.withNews(l.deliver)
	c.server.send(c.caller, l.bytes, func() {
		if c.open {
			c.caller.step(deliver)
		}
	})
}

func (c *connection) ask(do func()) {
	c.caller.send(c.server, 30, func() {
		c.server.work(c.server.costs.message, func() {
			if c.open {
				do()
			}
		})
	})
}

func (n *node) pass(b *copyOf, chunks stripe.Set) {
	for i := range (chunks &^ b.passed).Each {
		for _, c := range n.callers {
			if s := b.sealed.Stripe(i); c.subscription.Stripes.Has(s) && (!b.sealed.Parity(i) || !c.subscription.Lean.Has(s)) && n.up-n.now < 500*ms {
				c.sendChunk(b.sealed, i, true)
			}
		}
	}
	b.passed |= chunks
}

func (c *connection) sendChunk(sealed *Block, i int, pushed bool) {
	n := c.caller
	c.carry(letter{bytes: sealed.Bytes/int(sealed.Data) + 250, chunkAt: n.now, deliver: func() {
		b := n.blocks[sealed]
		if b == nil && n.held.Time-sealed.Time > 600 {
			return
		}
		if b == nil {
			b = &copyOf{sealed: sealed, record: *sealed}
			n.blocks[sealed], b.record.Ref = b, b
			n.policy.Saw(n.now, &b.record)
		}
		n.policy.Got(n.now, c.server.name, &b.record, i, pushed)
		n.pass(b, 1<<i)
		if b.record.Whole() {
			b.whole = true
			n.pass(b, sealed.Chunks())
		}
	}}, false)
}

func (n *node) dial(address string, pause time.Duration) {
	c := &connection{caller: n, server: n.nodes[address]}
	n.calls[address] = c
	n.after(pause+6*oneWay, func() {
		switch {
		case n.calls[address] != c:
		case n.silent || c.server.silent || c.server.hidden:
			n.dial(address, 500*ms)
		default:
			c.openedAt = n.now
			c.open, c.subscription, c.server.callers = true, n.policy.peer(address).subscribed, append(c.server.callers, c)
			c.server.noteCallers()
			n.step(func() { n.policy.Up(n.now, address) })
			c.answer(30, func() {})
			n.acknowledge()
		}
	})
}

func (n *node) Subscribe(address string, s Subscription) {
	if c := n.calls[address]; c == nil {
		n.dial(address, 0)
	} else if c.open {
		c.ask(func() { c.subscription = s; c.server.noteCallers(); c.answer(30, func() {}) })
	}
}

func (n *node) Release(address string) {
	n.calls[address].close()
	delete(n.calls, address)
}

func (n *node) Want(address string, record *Block, chunks stripe.Set) {
	c, sealed := n.calls[address], record.Ref.(*copyOf).sealed
	c.ask(func() {
		if b := c.server.blocks[sealed]; b != nil && b.whole {
			for i := range chunks.Each {
				c.sendChunk(sealed, i, false)
			}
		}
	})
}

func (n *node) Fetch(address string, r *Range) {
	c := n.calls[address]
	n.fetched = append(n.fetched, r)
	c.ask(func() {
		first, end := r.From, c.server.storedAt(r.To)
		if r.Aligned {
			first = c.server.storedAt(first).Size
		}
		certified := end
		if r.Exact && end.Size > r.To {
			certified = c.server.storedBefore(r.To)
			end = Holding{Size: r.To, Time: certified.Time}
		}
		bytes := int(end.Size-first) * entryBytes
		busy := c.server.spent > n.now+50*ms || c.server.policy == nil && n.policy.position.Listed && n.herd.Awaits(n.now, r.From, n.policy.position.Sources[n.policy.position.Home].Parent == roster.Voters)
		if busy {
			bytes = 30
		} else if c.server.policy == nil { // A voter's budget for ranges is 16 MB/s.
			c.server.spent = max(c.server.spent, n.now) + 62*c.server.takes(bytes)
		}
		c.carry(letter{bytes: bytes, deliver: func() {
			if !slices.Contains(n.fetched, r) {
				return
			}
			if busy {
				n.policy.Refused(n.now, r)
			} else {
				r.Certified = certified.Size
				n.policy.Fetched(n.now, r, first, end.Size, end.Time, bytes)
			}
		}}, !busy)
	})
}

func (n *node) Forget(b *Block) { delete(n.blocks, b.Ref.(*copyOf).sealed) }

func (n *node) Discard(r *Range) {
	n.fetched = slices.DeleteFunc(n.fetched, func(other *Range) bool { return other == r })
}

func (n *node) Complain(address string) {
	if !n.silent {
		n.keeper.Complain(n.clock(), n.name, address, false)
	}
}
