package relay

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A silent child loses its slot only if another node wants it. So a short outage,
	// even of every learner at once, leaves the graph as it was.
	silenceTime = time.Second
	outageTime  = 3 * reportInterval
	dropTime    = time.Minute
	// A displaced child is fed until it has a new parent, for at most leaveTime.
	leaveTime  = 2 * time.Second
	maxLeaving = 2
	// tolerance is how far a source may be behind the node that joins it: depth, plus a report's age.
	tolerance    = time.Second
	liftInterval = time.Second
	rootInterval = 4 * time.Second // between tries at another voter's slot
	shedInterval = 500 * time.Millisecond
	mendTime     = 3 * time.Second
	accusedTime  = time.Second // for which nobody is sent to a child that failed someone
	regainTime   = 30 * time.Second
)

type child struct {
	link Link
	Hop
	class Class
	Report
	expected uint32 // the weight that was sent its way since its last report
	heardAt  time.Duration
	trails   bool     // this node was ahead of it then
	starving sighting // its first report since it has been starved of what is here, or zero
	leaving  bool
	leaveBy  time.Duration

	accusedUntil time.Duration
	excusedUntil time.Duration // it has just come back from an outage
}

func (n *Node) child(link Link) *child {
	for _, c := range n.children {
		if c.link == link {
			return c
		}
	}
	return nil
}

func (n *Node) forgetChild(link Link) {
	n.children = slices.DeleteFunc(n.children, func(c *child) bool { return c.link == link })
}

func (n *Node) drop(c *child) {
	n.do(Close, c.link)
	n.forgetChild(c.link)
}

func (n *Node) silent(c *child) bool { return n.now-c.heardAt > silenceTime }

// holders lists the children that hold a slot of class, lightest first.
func (n *Node) holders(class Class) (list []*child) {
	for _, c := range n.children {
		if c.class == class && !c.leaving {
			list = append(list, c)
		}
	}
	slices.SortStableFunc(list, func(a, b *child) int { return cmp.Compare(a.Weight+a.expected, b.Weight+b.expected) })
	return list
}

func (n *Node) weight() uint32 {
	sum := uint32(1)
	for _, c := range n.children {
		if !c.leaving {
			sum = min(maxWeight, sum+c.Weight)
		}
	}
	return sum
}

func (n *Node) onReport(link Link, m Report) {
	if c := n.child(link); c != nil {
		// The report may have crossed nodes that were on their way there, so they fade out slowly.
		c.expected = min(c.expected/2, c.expected-min(c.expected, m.Weight-min(m.Weight, c.Weight)))
		if n.now-c.heardAt > outageTime {
			c.excusedUntil = n.now + outageTime
		}
		c.Report, c.heardAt, c.trails = m, n.now, n.watch.ahead(n.now, m.At)
		if !c.Starved || !c.trails {
			c.starving = sighting{}
		} else if c.starving == (sighting{}) {
			c.starving = sighting{m.At, n.now}
		}
	}
}

func (n *Node) onJoin(link Link, m Join) {
	if n.child(link) != nil || link == n.parent.link {
		return
	}
	if n.unseated {
		n.refuse(link, Redirect{Reason: NoSlot, To: n.voters})
		return
	}
	if reason, unfit := n.unfit(m); unfit {
		n.refuse(link, Redirect{Reason: reason, To: n.voters})
		return
	}
	// A child that joins again has given up its old connection.
	if i := slices.IndexFunc(n.children, func(c *child) bool { return c.ID == m.ID }); i >= 0 {
		n.drop(n.children[i])
	}
	for _, c := range n.children {
		if slices.Contains(m.Failed, c.Address) {
			c.accusedUntil = n.now + accusedTime
		}
	}
	// A relay that starves its children still reports their weight. It must not rise by that.
	if len(m.Failed) > 0 && m.Weight > 1 {
		n.search.suspects.add(m.Failed[0], n.now)
	}
	below := n.sourcesFor(m)
	if len(n.holders(m.Class)) >= n.slots[m.Class] && !n.makeRoom(m, below) {
		if len(below) > 0 && !m.Optional {
			below[0].expected += m.Weight
		}
		n.refuse(link, Redirect{Reason: NoSlot, To: addresses(below)})
		return
	}
	n.beat()
	n.send(link, Welcome{Beat: n.told, At: n.watch.at, Peers: addresses(n.sourcesFor(m))})
	n.children = append(n.children, &child{
		link: link, Hop: m.Hop, class: m.Class, Report: Report{Weight: m.Weight, At: m.At}, heardAt: n.now,
	})
	n.do(Feed, link)
}

func (n *Node) refuse(link Link, m Redirect) {
	n.send(link, m)
	n.do(Close, link)
}

func (n *Node) unfit(m Join) (Reason, bool) {
	lead := n.watch.at.lead(m.At)
	excused := func(c *child) bool {
		return n.now < c.excusedUntil && (c.Failing || slices.Contains(m.Failed, c.Address))
	}
	switch {
	case m.Class < n.cfg.Class, lead < -tolerance, len(n.parent.path) >= maxDepth-2, m.ID == n.cfg.ID, onPath(n.parent.path, m.ID):
		return Unfit, true
	case !n.rooted(), n.failing() && lead < -usefulLead:
		// Being late is not enough: when the voters are slow, everyone is, and still needs a parent.
		return Unfit, true
	case m.Late && n.now-n.watch.resumedAt < gainWindow:
		return Unfit, true // the outage was this node's too, and the log is on its way down
	case m.Late && slices.ContainsFunc(n.children, excused):
		return Unfit, true // likewise for the child that it hangs from
	case m.Late && !n.watch.ahead(n.now, m.At):
		if !n.watch.arriving(n.now) {
			return Unfit, true
		}
		return NotAhead, true
	}
	return 0, false
}

// sourcesFor lists the children that could feed the asker, best first.
func (n *Node) sourcesFor(m Join) (list []*child) {
	for class := Full; class <= m.Class; class++ {
		for _, c := range n.holders(class) {
			failing := c.Failing && c.trails // If it has all that is here, the fault is not below this node.
			if !n.silent(c) && !failing && c.At.lead(m.At) > -tolerance && n.now >= c.accusedUntil {
				list = append(list, c)
			}
		}
	}
	return list
}

// makeRoom frees a slot for the asker, if it has a better claim than one of the holders.
func (n *Node) makeRoom(m Join, below []*child) bool {
	holders := n.holders(m.Class)
	if i := slices.IndexFunc(holders, n.silent); i >= 0 {
		n.drop(holders[i])
		return true
	}
	leaving := len(n.children) - len(n.holders(Full)) - len(n.holders(Thin))
	if len(holders) == 0 || leaving >= maxLeaving || n.search.suspects.has(m.Address, n.now) {
		return false
	}
	out := holders[0]
	switch {
	case m.Weight > 2*out.Weight && !n.failing() && n.watch.at.lead(m.At) < 2*tolerance:
		// Heavy subtrees go up and light ones down, which keeps the graph shallow.
	case len(below) == 0 && !m.Optional && leaving == 0:
		// Nobody below is of use to the asker, so the slots are in the wrong hands.
	default:
		return false
	}
	n.displace(out, m.Leaving, m.Address)
	return true
}

// displace sends c to first if that is given, and otherwise to a sibling or to last.
func (n *Node) displace(c *child, first, last string) {
	c.leaving, c.leaveBy = true, n.now+leaveTime
	siblings := addresses(n.sourcesFor(Join{Class: c.class, At: c.At}))
	to := slices.Concat([]string{first}, siblings, []string{last})
	n.send(c.link, Move{To: slices.DeleteFunc(to, func(a string) bool { return a == "" })})
}

func addresses(children []*child) (list []string) {
	for _, c := range children {
		list = append(list, c.Address)
	}
	return list
}
