package route

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"tally/internal/feed/roster"
)

// costs is a learner's processor time, in nanoseconds a byte, and for each message that it reads or writes.
type costs struct {
	in, out, read, parse, apply float64
	message, block              time.Duration
}

// measuredCosts fit 400 VMs whose packets were tunnelled: 1.24 cores for 36 MB/s in, 41 out and 33 applied, and 1.2 for 73, 24 and 14.
var measuredCosts = costs{in: 9, out: 7, read: 3, parse: 5, apply: 11, message: 40 * time.Microsecond, block: 600 * time.Microsecond}

func (c costs) times(f float64) costs {
	return costs{c.in * f, c.out * f, c.read * f, c.parse * f, c.apply * f, time.Duration(float64(c.message) * f), time.Duration(float64(c.block) * f)}
}

func perByte(cost float64, bytes int) time.Duration { return time.Duration(cost * float64(bytes)) }

// host is two processors, which take jobs in turn, and are both withheld for 5 to 100 ms at a time.
type host struct {
	luck     *rand.Rand
	withheld float64
	spells   []spell
	free     [2]time.Duration // by the host's own clock, which stands still in a pause
	used     time.Duration

	lookedAt, idleThen time.Duration
	idleShare          float64
}

// spell is a time between two pauses.
type spell struct{ at, own, length time.Duration }

// drawWithheld gives a host the share that one of those 400 lost.
func drawWithheld(luck *rand.Rand) float64 {
	switch n, f := luck.IntN(400), luck.Float64(); {
	case n < 116:
		return 0.05 * f
	case n < 116+179:
		return 0.05 + 0.1*f
	case n < 116+179+79:
		return 0.15 + 0.15*f*f
	default:
		return 0.3 + 0.3*f
	}
}

// spellWhere finds the first spell that has some property, which all later ones have too.
func (h *host) spellWhere(has func(spell) bool) spell {
	for len(h.spells) == 0 || !has(h.spells[len(h.spells)-1]) {
		var last spell
		if len(h.spells) > 0 {
			last = h.spells[len(h.spells)-1]
		}
		const least, most = 5 * ms, 100 * ms
		share := max(h.withheld, 1e-4)
		length := time.Duration(h.luck.ExpFloat64() * float64(least+most) / 2 * (1 - share) / share)
		h.spells = append(h.spells, spell{last.at + last.length + least + time.Duration(h.luck.Int64N(int64(most-least))), last.own + last.length, length})
	}
	return h.spells[sort.Search(len(h.spells), func(i int) bool { return has(h.spells[i]) })]
}

// withhold changes the share from now on.
func (h *host) withhold(now time.Duration, share float64) {
	s := h.spellWhere(func(s spell) bool { return s.at+s.length > now })
	s.length = max(0, now-s.at)
	h.withheld, h.spells = share, []spell{s}
}

// book gives a job to the processor that is free first, and returns when it is done.
func (h *host) book(now, cost time.Duration) time.Duration {
	s := h.spellWhere(func(s spell) bool { return s.at+s.length > now })
	for h.spells[0] != s {
		h.spells = h.spells[1:]
	}
	free := &h.free[0]
	if h.free[1] < *free {
		free = &h.free[1]
	}
	*free, h.used = max(*free, s.own+max(0, now-s.at))+cost, h.used+cost
	s = h.spellWhere(func(s spell) bool { return s.own+s.length > *free })
	return s.at + *free - s.own
}

// room is the share of the time in which the processors have lately been idle, as a report gives it.
func (h *host) room(now time.Duration) float64 {
	if h == nil {
		return roster.AmpleRoom
	}
	s := h.spellWhere(func(s spell) bool { return s.at+s.length > now })
	idle := s.own + max(0, now-s.at) - h.used/2
	h.idleShare += (max(0, float64(idle-h.idleThen))/float64(now-h.lookedAt) - h.idleShare) / 2
	h.lookedAt, h.idleThen = now, idle
	return min(roster.AmpleRoom, math.Round(25*h.idleShare)/25)
}

// work does something once the node's host has found the time for it.
func (n *node) work(cost time.Duration, do func()) {
	if n.host == nil {
		do()
		return
	}
	n.after(n.host.book(n.now, cost)-n.now, do)
}

// socketBytes is what both ends' buffers hold of one connection.
const socketBytes = 2 << 20

// pipe is the way from a server to its caller between hosts: the link's two queues, the sockets, and a goroutine at each end.
type pipe struct {
	fast, slow, arrived []letter
	unread              int
	writing, reading    bool
}

type letter struct {
	bytes   int
	chunkAt time.Duration // when it was queued, if it may go stale
	deliver func()
}

func (c *connection) post(l letter, slow bool) {
	if l.chunkAt != 0 && len(c.fast) > 0 {
		c.fast = slices.DeleteFunc(c.fast, func(old letter) bool { return old.chunkAt != 0 && l.chunkAt-old.chunkAt > StaleAfter })
	}
	if slow {
		c.slow = append(c.slow, l)
	} else {
		c.fast = append(c.fast, l)
	}
	c.write()
}

func (c *connection) write() {
	if c.writing || !c.open || c.unread >= socketBytes || c.caller.silent || c.server.silent || len(c.fast)+len(c.slow) == 0 {
		return
	}
	var batch []letter
	bytes := 0
	for _, queue := range []*[]letter{&c.fast, &c.slow} {
		for ; len(*queue) > 0 && bytes < 256<<10; *queue = (*queue)[1:] {
			batch, bytes = append(batch, (*queue)[0]), bytes+(*queue)[0].bytes
		}
	}
	stored := 0
	for _, l := range batch {
		if l.chunkAt == 0 {
			stored += l.bytes
		}
	}
	c.writing, c.unread = true, c.unread+bytes
	n := c.server
	n.work(n.costs.message+perByte(n.costs.out, bytes)+perByte(n.costs.read, stored), func() {
		batch[0].deliver = c.withNews(batch[0].deliver)
		n.send(c.caller, bytes, func() {
			c.arrived = append(c.arrived, batch...)
			c.read()
		})
		n.after(n.up-n.now-10*ms, func() { // The kernel takes a little more than the link has sent.
			c.writing = false
			c.write()
		})
	})
}

// withNews adds what the server says of itself with every write.
func (c *connection) withNews(deliver func()) func() {
	held, delay := c.server.held, time.Duration(-1)
	if c.server.policy != nil {
		delay = c.server.policy.Delay()
	}
	return func() {
		if delay >= 0 {
			c.caller.policy.Delayed(c.server.name, delay)
		}
		c.caller.policy.Holds(c.caller.now, c.server.name, held)
		deliver()
	}
}

func (c *connection) read() {
	if c.reading || !c.open || len(c.arrived) == 0 {
		return
	}
	l, n := c.arrived[0], c.caller
	c.reading, c.arrived = true, c.arrived[1:]
	n.work(n.costs.message+perByte(n.costs.in, l.bytes), func() {
		c.reading, c.unread, n.received = false, c.unread-l.bytes, n.received+l.bytes
		if c.open {
			n.step(l.deliver)
		}
		c.write()
		c.read()
	})
}

// applySlowly applies up to three megabytes at a time, on a processor of the host's.
func (n *node) applySlowly() {
	if n.applying {
		return
	}
	next := n.held
	for longer := n.following(next); longer != next && (next == n.held || (longer.Size-n.held.Size)*entryBytes < 3<<20); longer = n.following(next) {
		next = longer
	}
	if next == n.held {
		return
	}
	n.applying = true
	bytes := int(next.Size-n.held.Size) * entryBytes
	n.work(0, func() { // The entries are hashed beside the applying of those before.
		n.host.book(n.now, perByte(n.costs.parse, bytes))
		n.work(n.costs.block+perByte(n.costs.apply, bytes), func() {
			n.applying = false
			n.step(func() { n.advance(next) })
		})
	})
}

// onHosts gives every learner a host, and the links of those VMs.
func (w *world) onHosts(c costs, withheld func() float64) *world {
	w.costs = c
	for _, n := range w.learners {
		n.host, n.link = &host{luck: rand.New(rand.NewPCG(w.random.Uint64(), 0)), withheld: withheld()}, 110e6
	}
	return w
}
