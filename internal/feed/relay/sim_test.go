package relay_test

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tally/internal/feed/relay"
)

const (
	oneWay        = 5 * time.Millisecond
	handshake     = 3 * oneWay // TCP, and the first half of TLS
	blockInterval = 50 * time.Millisecond
)

// conduct is how a simulated node behaves.
type conduct int

const (
	honest      conduct = iota
	dead                // its connections are reset
	frozen              // paused: its connections stay open, and nothing moves
	cutOff              // it runs, but its traffic waits
	withholding         // it keeps its place in the graph, and passes no block on
	trickling           // it passes blocks on at half the speed of the log
	forging             // its children reject what it sends
	excusing            // it withholds, says that the fault is further up, and that it has no more than anyone who asks
)

// end is one end of a connection.
type end struct {
	node    *node
	link    relay.Link
	far     *end
	dialled bool
	closed  bool
	lastAt  time.Duration // of the newest delivery, so that a connection keeps its order
	readyAt time.Duration
	sentAt  time.Duration
	sent    int64 // log time that a child was given
}

type node struct {
	*relay.Node
	id         uint64
	address    string
	class      relay.Class
	root       bool
	conduct    conduct
	firstBlock time.Duration // how long it needs for the first block from any parent
	uplink     float64       // in streams; zero is no limit
	slowed     time.Duration // added each way to all its traffic
	region     int
	hidden     bool // a firewall drops every call to it
	ends       map[relay.Link]*end
	fed        []*end
	parent     *end
	at         relay.Position
	backlog    []func() // what arrived while it was frozen
	accepted   int
}

type event struct {
	at    time.Duration
	order int
	run   func()
}

type events []event

func (e *events) Len() int      { return len(*e) }
func (e *events) Swap(i, j int) { (*e)[i], (*e)[j] = (*e)[j], (*e)[i] }
func (e *events) Push(x any)    { *e = append(*e, x.(event)) }
func (e *events) Less(i, j int) bool {
	a, b := &(*e)[i], &(*e)[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// world runs real relay nodes on a fake network. A block is only its log time.
type world struct {
	random   *rand.Rand
	now      time.Duration
	queue    events
	order    int
	voters   []*node
	learners []*node
	byName   map[string]*node
	fanOut   int
	moves    int
	stalled  bool          // the voters certify nothing
	latency  time.Duration // from a block's log time to its certificate
	apart    time.Duration // added each way between regions
	contact  time.Duration // the most that is added to a handshake
}

func newWorld(seed uint64, fanOut int) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), byName: map[string]*node{}, fanOut: fanOut}
	for _, name := range []string{"a", "b", "c"} {
		w.voters = append(w.voters, w.start(relay.Config{Address: name, Root: true, Slots: [2]int{1, 4}}))
	}
	w.every(blockInterval, func() bool {
		for _, v := range w.voters {
			if !w.stalled && v.conduct == honest {
				w.advance(v, (w.now - w.latency).Milliseconds())
			}
		}
		return true
	})
	return w
}

func (w *world) addLearner(class relay.Class) *node {
	cfg := relay.Config{Address: fmt.Sprint("l", len(w.byName)), Class: class, Slots: [2]int{w.fanOut, 4}}
	if class == relay.Thin {
		cfg.Slots = [2]int{0, 2}
	}
	n := w.start(cfg)
	w.learners = append(w.learners, n)
	return n
}

func (w *world) start(cfg relay.Config) *node {
	cfg.ID, cfg.Random = w.random.Uint64(), w.random
	n := &node{id: cfg.ID, address: cfg.Address, class: cfg.Class, root: cfg.Root, ends: map[relay.Link]*end{}}
	n.Node = relay.New(cfg, w.now, n.at)
	n.SetVoters([]string{"a", "b", "c"})
	w.byName[n.address] = n
	w.after(w.upTo(relay.TickInterval), func() {
		w.every(relay.TickInterval, func() bool {
			if n.conduct != frozen && n.conduct != dead && w.now+relay.TickInterval/2 >= n.NextTick() {
				n.Tick(w.now, false)
				w.apply(n)
			}
			if n.uplink > 0 && n.conduct == honest { // a backlog drains also while the log stands still
				w.pass(n, 0)
			}
			return n.conduct != dead
		})
	})
	return n
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

func (w *world) after(d time.Duration, run func()) {
	w.order++
	heap.Push(&w.queue, event{w.now + d, w.order, run})
}

func (w *world) every(d time.Duration, run func() bool) {
	var again func()
	again = func() {
		if run() {
			w.after(d, again)
		}
	}
	again()
}

func (w *world) run(d time.Duration) {
	for until := w.now + d; w.queue[0].at <= until; {
		e := heap.Pop(&w.queue).(event)
		w.now = e.at
		e.run()
	}
}

// reach runs f on n, as soon as n runs at all.
func (w *world) reach(n *node, f func()) {
	switch n.conduct {
	case dead:
	case frozen, cutOff:
		n.backlog = append(n.backlog, f)
	default:
		f()
		w.apply(n)
	}
}

// deliver runs f at the far end of e, after the network's delay.
func (w *world) deliver(e *end, delay time.Duration, f func(far *end)) {
	if n := e.node; n.conduct == cutOff {
		n.backlog = append(n.backlog, func() { w.deliver(e, delay, f) })
		return
	}
	far := e.far
	e.lastAt = max(e.lastAt, w.now+delay+w.distance(e.node, far.node)+w.upTo(time.Millisecond))
	w.after(e.lastAt-w.now, func() {
		w.reach(far.node, func() {
			if !far.closed {
				f(far)
			}
		})
	})
}

// distance is what a message between two nodes takes beyond the usual.
func (w *world) distance(a, b *node) time.Duration {
	if a.region != b.region {
		return a.slowed + b.slowed + w.apart
	}
	return a.slowed + b.slowed
}

// words is what n makes of a message that it should send.
func (n *node) words(m relay.Message) relay.Message {
	if n.conduct != excusing {
		return m
	}
	switch m := m.(type) {
	case relay.Beat:
		m.Repairing = true
		return m
	case relay.Redirect:
		return relay.Redirect{Reason: relay.NotAhead}
	}
	return m
}

func (w *world) apply(n *node) {
	for _, effect := range n.Effects() {
		e := n.ends[effect.Link]
		switch {
		case effect.Action == relay.Dial:
			w.dial(n, effect)
		case e == nil:
		case effect.Action == relay.Send:
			m := n.words(effect.Message)
			w.deliver(e, oneWay, func(far *end) { far.node.Step(w.now, far.link, m) })
		case effect.Action == relay.Close:
			w.hangUp(e)
		case effect.Action == relay.Feed:
			e.sent = e.far.node.at.Time
			e.readyAt = w.now + e.far.node.firstBlock
			n.fed = append(n.fed, e)
		case effect.Action == relay.Follow:
			n.parent = e
			w.moves++
		}
	}
}

func (w *world) dial(n *node, effect relay.Effect) {
	target := w.byName[effect.Address]
	near := &end{node: n, link: effect.Link, dialled: true}
	near.far = &end{node: target, link: target.Accept(), far: near}
	n.ends[near.link], target.ends[near.far.link] = near, near.far
	if target.conduct == dead {
		w.after(oneWay, func() { w.hangUp(near.far) })
		return
	}
	if target.hidden {
		return
	}
	delay := handshake + 2*w.distance(n, target)
	if w.contact > 0 {
		delay += w.upTo(w.contact)
	}
	w.deliver(near, delay, func(far *end) {
		target.accepted++
		w.deliver(far, oneWay, func(near *end) { n.Connected(w.now, near.link) })
	})
}

func (w *world) hangUp(e *end) {
	e.forget()
	w.deliver(e, oneWay, func(far *end) {
		far.forget()
		far.node.Closed(w.now, far.link, false)
	})
}

func (e *end) forget() {
	e.closed = true
	delete(e.node.ends, e.link)
	if e.node.parent == e {
		e.node.parent = nil
	}
}

// advance gives n the log up to a time, and passes it on as n's conduct and uplink allow.
func (w *world) advance(n *node, logTime int64) {
	if logTime <= n.at.Time {
		return
	}
	step := logTime - n.at.Time
	n.at = relay.Position{Size: uint64(logTime), Time: logTime}
	n.Progress(w.now, n.at)
	n.Tick(w.now, false)
	w.pass(n, step)
	w.apply(n)
}

// pass sends n's children what they lack. step is the log time that n has just gained.
func (w *world) pass(n *node, step int64) {
	logTime := n.at.Time
	open := n.fed[:0]
	for _, e := range n.fed {
		if !e.closed {
			open = append(open, e)
		}
	}
	n.fed = open
	for _, e := range n.fed {
		switch {
		case n.conduct == withholding, n.conduct == excusing, w.now < e.readyAt, e.sent >= logTime && step == 0:
			continue
		case n.uplink > 0 && (e.far.node.conduct == cutOff || e.far.node.conduct == frozen): // no buffer hides the backlog
			continue
		case n.conduct == trickling:
			e.sent = min(logTime, e.sent+step/2)
		case n.uplink > 0 && e.sent > 0:
			from, share := max(e.sentAt, w.now-2*blockInterval), n.uplink/float64(len(n.fed))
			sent := min(logTime-e.sent, int64(float64((w.now-from).Milliseconds())*share))
			e.sent, e.sentAt = e.sent+sent, from+time.Duration(float64(sent)/share*float64(time.Millisecond))
		default:
			e.sent = logTime
		}
		w.sendBlock(e, e.sent, n.conduct == forging)
	}
}

func (w *world) sendBlock(e *end, logTime int64, forged bool) {
	w.deliver(e, oneWay, func(far *end) {
		if forged {
			w.hangUp(far)
			far.node.Closed(w.now, far.link, true)
		} else {
			w.advance(far.node, logTime)
		}
	})
}

func (w *world) set(n *node, c conduct) {
	if n.conduct == dead {
		return
	}
	if n.conduct = c; c == excusing {
		n.excuse(w)
	}
	if c == dead {
		for link, left := relay.Link(0), len(n.ends); left > 0; link++ { // in order, so that a seed replays
			if e := n.ends[link]; e != nil {
				w.hangUp(e)
				left--
			}
		}
	}
	backlog := n.backlog
	n.backlog = nil
	for _, f := range backlog {
		w.reach(n, f)
	}
}

// excuse has n tell its children that the log is late here too.
func (n *node) excuse(w *world) {
	beat := relay.Beat{Path: append(slices.Clone(n.Status().Path), relay.Hop{ID: n.id, Address: n.address}), Rooted: true, Repairing: true}
	for _, e := range n.fed {
		w.deliver(e, oneWay, func(far *end) { far.node.Step(w.now, far.link, beat) })
	}
}

// shape is the graph as seen from outside, by following real connections.
type shape struct {
	orphans, looped, depth int
	stalest                time.Duration
}

func (w *world) shape() (s shape) {
	for _, n := range w.learners {
		if n.conduct != honest {
			continue
		}
		s.stalest = max(s.stalest, w.now-time.Duration(n.at.Time)*time.Millisecond)
		switch top, depth := n.top(); {
		case top == nil:
			s.looped++
		case !top.root:
			s.orphans++
		default:
			s.depth = max(s.depth, depth)
		}
	}
	return s
}

// top is the node that n's chain of parents ends at, or nil if it does not end.
func (n *node) top() (top *node, depth int) {
	for top = n; top.parent != nil; top = top.parent.far.node {
		if depth++; depth > 1000 {
			return nil, 0
		}
	}
	return top, depth
}

// watch runs the world for d, and returns the worst of the shapes on the way.
func (w *world) watch(d time.Duration) (worst shape) {
	for until := w.now + d; w.now < until; {
		w.run(blockInterval / 2)
		s := w.shape()
		worst = shape{max(worst.orphans, s.orphans), max(worst.looped, s.looped), max(worst.depth, s.depth), max(worst.stalest, s.stalest)}
	}
	return worst
}
