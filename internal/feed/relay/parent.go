package relay

import (
	"slices"
	"time"
)

const (
	reportInterval = 250 * time.Millisecond
	// A fault shows in a whole subtree at once, and only its top should move. So a node
	// waits this much longer when its parent says that the fault lies further up.
	repairGrace = 250 * time.Millisecond
	// A move that did not help points at this node's own link, so it waits longer before the next.
	maxRest    = 30 * time.Second
	settleTime = 10 * time.Second
)

// parent is the link that the log arrives on, and what is known of the nodes above.
type parent struct {
	link       Link
	address    string
	took       time.Duration // to connect to it
	path       []Hop
	rooted     bool
	repairing  bool
	repairedAt time.Duration
	culprit    string
	eviction   *Move // put off until the log is on time
	lightest   [classes]uint32

	reported   Report
	reportedAt time.Duration

	rest     time.Duration // how long this parent is safe from being left, so that even a slow block gets through
	sinceAt  time.Duration
	heldSize uint64 // what it held then; a node that lacks some of that should catch up here, not higher up
	owes     bool   // it said that it was well ahead, so its first block should come at once
}

// Leave looks for another parent, starting at first, and keeps this one meanwhile. The caller uses it
// when it knows something that the watch cannot: the parent was retired, or drops barrier nonces.
func (n *Node) Leave(now time.Duration, first ...string) {
	n.now = now
	if n.parent.link != 0 && n.search.goal < displaced {
		n.seek(displaced, first)
		n.search.fail(n.parent.address)
		n.settle()
	}
}

func (n *Node) judgeParent() {
	p := &n.parent
	if p.link == 0 {
		if n.search.goal != orphaned {
			n.seek(orphaned, nil)
		}
		return
	}
	limit, stuck := patience, stuckTime
	if p.repairing || n.now < p.repairedAt+gainWindow {
		limit, stuck = limit+repairGrace, 4*stuck
	}
	silent := n.now-max(n.watch.arrivedAt, p.sinceAt) > limit
	if p.owes && n.watch.arrivedAt <= p.sinceAt {
		silent = n.now-p.sinceAt > patience/2
	}
	slow := n.watch.failing(n.now, limit, stuck) && n.now-p.sinceAt > gainWindow
	failing := (silent || slow) && n.now-p.sinceAt > p.rest && !n.watch.busy(n.now)
	switch {
	case failing && n.search.goal < late:
		n.seek(late, nil)
		n.search.fail(p.address)
		n.search.suspects.add(p.address, n.now)
		if n.watch.doubtAt == 0 {
			n.watch.doubtAt = n.now + voterRespite + n.upTo(doubtSpread/time.Duration(n.weight()))
		}
	case !failing && !p.repairing && p.eviction != nil && n.search.goal < displaced:
		n.seek(displaced, p.eviction.To)
	case !failing && n.search.goal == late:
		n.endSearch()
	}
}

// adopt makes the source that sent a Welcome the parent.
func (n *Node) adopt(a attempt, m Welcome) {
	old := n.parent
	n.parent = parent{link: a.link, address: a.address, took: a.took, sinceAt: n.now, heldSize: m.At.Size}
	n.parent.owes = n.search.goal == late && m.At.lead(n.watch.at) > usefulLead
	if n.search.goal == late && n.now-old.sinceAt < old.rest+settleTime {
		n.parent.rest = min(maxRest, 2*old.rest+gainWindow/2)
	}
	n.watch.best = n.watch.lateness
	if old.link != 0 {
		n.do(Close, old.link)
	}
	n.endSearch()
	n.search.learn(m.Peers)
	n.do(Follow, a.link)
	n.onBeat(m.Beat)
}

func (n *Node) onBeat(m Beat) {
	// Two nodes that move at once can each land below the other. The path gives that away.
	if len(m.Path) >= maxDepth || onPath(m.Path, n.cfg.ID) {
		n.do(Close, n.parent.link)
		n.loseParent(false)
		return
	}
	p := &n.parent
	if p.repairing && !m.Repairing {
		p.repairedAt = n.now
	}
	p.path, p.rooted, p.repairing, p.lightest = slices.Clone(m.Path), m.Rooted, m.Repairing, m.Lightest
	if p.culprit = m.Culprit; m.Culprit != "" {
		n.search.suspects.add(m.Culprit, n.now)
	}
	p.path[len(p.path)-1].Address = p.address // the one that is known to work
}

func (n *Node) onMove(m Move) {
	switch {
	case !m.Optional && (n.search.goal == late || n.parent.repairing): // A parent that is failing its child does not steer it.
		n.parent.eviction = &m
	case !m.Optional && n.search.goal < displaced:
		n.seek(displaced, m.To)
	case m.Optional && n.search.goal == content && n.watch.at.Size >= n.parent.heldSize:
		n.seek(climbing, m.To)
	}
}

func (n *Node) loseParent(forged bool) {
	address := n.parent.address
	if forged {
		n.search.banned.add(address, n.now)
	}
	if n.search.goal < displaced {
		n.seek(orphaned, nil)
	}
	n.search.goal = orphaned
	n.search.fail(address)
	n.parent = parent{}
}

// report tells the parent at once of a change, and otherwise that this node is alive.
func (n *Node) report() {
	p := &n.parent
	if p.link == 0 {
		return
	}
	r := Report{Weight: n.weight(), Failing: n.failing(), Starved: n.watch.starved(n.now)}
	if r == p.reported && n.now-p.reportedAt < reportInterval {
		return
	}
	p.reported, p.reportedAt = r, n.now
	r.At = n.watch.at
	n.send(p.link, r)
}

// failing says that the log is late here, whoever is at fault.
func (n *Node) failing() bool {
	if n.cfg.Root {
		return !n.watch.arriving(n.now)
	}
	return !n.rooted() || n.watch.failing(n.now, patience, stuckTime) && n.now-n.parent.sinceAt > gainWindow
}

func onPath(path []Hop, id uint64) bool {
	return slices.ContainsFunc(path, func(h Hop) bool { return h.ID == id })
}
