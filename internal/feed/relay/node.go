// Package relay decides who feeds whom. Each node runs one Node, and together they grow a
// forest with a voter at each root, keep it shallow, and repair it. Nobody plans it.
//
// A Node does no I/O and reads no clock. Its caller reports messages, closed links, progress
// of the log and the passing of time, and then carries out Effects in order. The same code
// runs in the server and in the simulation of ten thousand learners.
//
// Nothing here is trusted for safety: blocks prove themselves. A peer's claims only steer
// the search, and a parent is judged by one thing, whether certified log time keeps up
// with the local clock.
package relay

import (
	"math/rand/v2"
	"time"
)

// TickInterval is the shortest time between ticks.
const TickInterval = 50 * time.Millisecond

// Link names one connection. The Node hands the numbers out, and zero is none.
type Link uint64

// Class says which stream a child takes. Each class has its own slots.
type Class uint8

// The classes of stream.
const (
	Full Class = iota
	Thin
	classes
)

// Config describes one node.
type Config struct {
	ID      uint64 // random, and new at each start
	Address string // where other learners reach this node
	Root    bool   // a voter: it has the log without a parent
	Class   Class
	Slots   [classes]int // the most children of each class
	Seeds   []string     // addresses to try besides the voters'
	Random  *rand.Rand
}

// Action is what an Effect asks for.
type Action uint8

// The actions.
const (
	Dial   Action = iota // connect Link to Address, then call Connected
	Send                 // send Message on Link
	Close                // close Link, once what was sent on it has left
	Feed                 // Link is a child now: serve it the log
	Follow               // Link is the parent now: take the log from it
)

// Effect is one thing that the caller must do.
type Effect struct {
	Action  Action
	Link    Link
	Address string
	Message Message
}

// Node is one node's place in the graph. It is not safe for concurrent use.
type Node struct {
	cfg      Config
	now      time.Duration
	tickAt   time.Duration
	lastLink Link
	effects  []Effect
	voters   []string
	unseated bool

	watch                 watch
	parent                parent
	search                search
	children              []*child
	slots                 [classes]int // cfg.Slots, less what the uplink turned out not to carry
	shedAt                time.Duration
	regainAt, regainAfter time.Duration
	told                  Beat // what the children last heard
	toldAt                time.Duration
	liftAt                time.Duration
}

// New returns a node that holds the log up to at. Times are readings of a monotonic clock.
func New(cfg Config, now time.Duration, at Position) *Node {
	n := &Node{cfg: cfg, now: now, tickAt: now, slots: cfg.Slots}
	n.watch.start(now, at)
	return n
}

// Effects returns what the calls so far have asked for, and forgets it.
func (n *Node) Effects() []Effect {
	out := n.effects
	n.effects = nil
	return out
}

// SetVoters gives the addresses of the newest membership that the node has verified.
func (n *Node) SetVoters(addresses []string) { n.voters = addresses }

// SetSeated tells a root whether it holds a seat. One that does not cannot log a child's barrier,
// so it sends whoever asks for a slot on to the voters.
func (n *Node) SetSeated(seated bool) { n.unseated = n.cfg.Root && !seated }

// Accept names a connection that a peer opened. Its first message should be a Join.
func (n *Node) Accept() Link {
	n.lastLink++
	return n.lastLink
}

// Progress reports that a new certificate was verified and applied.
func (n *Node) Progress(now time.Duration, at Position) {
	n.now = now
	n.watch.progress(now, at)
	if n.search.goal == late {
		n.judgeParent()
	}
}

// Tick lets time pass. busy says that the node's own work on the log, and not its parent,
// has been the limit since the last tick.
func (n *Node) Tick(now time.Duration, busy bool) {
	n.now = now
	if paused := now > n.tickAt+patience/3; busy || paused {
		n.watch.busyAt = now
	}
	if !n.cfg.Root {
		n.judgeParent()
		n.ask()
		n.report()
	}
	n.tendChildren()
	n.beat()
	n.tickAt = now + n.calm()
}

// NextTick is the time by which Tick must be called again. An earlier call does no harm, and saves
// a wake-up if the caller is awake anyway: that is most of a quiet learner's work.
func (n *Node) NextTick() time.Duration { return n.tickAt }

// calm is how long nothing will need doing, unless a message comes.
func (n *Node) calm() time.Duration {
	switch {
	case n.cfg.Root:
		return TickInterval
	case n.search.goal == content:
		return max(TickInterval, min(reportInterval, unease-n.watch.slip(n.now)))
	case n.now-n.search.startedAt > voterRespite:
		return reportInterval
	}
	return TickInterval
}

// Step handles a message that arrived on a link. One that is out of place is ignored.
func (n *Node) Step(now time.Duration, link Link, m Message) {
	n.now = now
	switch m := m.(type) {
	case Join:
		n.onJoin(link, m)
	case Report:
		n.onReport(link, m)
	case Welcome:
		n.onWelcome(link, m)
	case Redirect:
		n.onRedirect(link, m)
	case Beat:
		if link == n.parent.link {
			n.onBeat(m)
		}
	case Move:
		if link == n.parent.link {
			n.onMove(m)
		}
	}
	n.settle()
}

// Closed reports that a link failed, or that the caller gave it up. If the peer sent something
// false, forged says so, and it is not asked again for a while.
func (n *Node) Closed(now time.Duration, link Link, forged bool) {
	n.now = now
	switch {
	case link == n.parent.link:
		n.loseParent(forged)
	case n.child(link) != nil:
		n.forgetChild(link)
	default:
		if a, ok := n.search.take(link); ok {
			n.search.fail(a.address)
		}
	}
	n.settle()
}

// settle passes on whatever an event has changed.
func (n *Node) settle() {
	n.ask()
	n.beat()
	if n.weight() != n.parent.reported.Weight && n.now-n.parent.reportedAt < TickInterval {
		n.tickAt = min(n.tickAt, n.now+TickInterval)
	} else if n.weight() != n.parent.reported.Weight {
		n.report()
	}
	n.tickAt = min(n.tickAt, n.now+n.calm())
}

// Status is a node's place in the graph.
type Status struct {
	Parent   Link
	Path     []Hop // from the top down to the parent
	Rooted   bool  // the path starts at a voter
	Children int
	Weight   int           // this node and all below it
	Behind   time.Duration // how much later than at its best the log arrives
}

// Status describes the node as of the last call.
func (n *Node) Status() Status {
	return Status{
		Parent: n.parent.link, Path: n.parent.path, Rooted: n.rooted(),
		Children: len(n.children), Weight: int(n.weight()), Behind: n.watch.behind(n.now),
	}
}

func (n *Node) rooted() bool { return n.cfg.Root || n.parent.link != 0 && n.parent.rooted }

func (n *Node) send(link Link, m Message) {
	n.effects = append(n.effects, Effect{Action: Send, Link: link, Message: m})
}

func (n *Node) do(a Action, link Link) {
	n.effects = append(n.effects, Effect{Action: a, Link: link})
}
