package relay

import (
	"slices"
	"time"
)

const (
	hedgeDelay   = 150 * time.Millisecond // an ask that takes longer gets company
	askTimeout   = 3 * time.Second
	maxAttempts  = 3
	maxAsks      = 64 // in one round, so that false redirects cannot lead a node on for ever
	maxKnown     = 12
	firstPause   = 100 * time.Millisecond
	orphanPause  = 800 * time.Millisecond // the longest pause of a node with no parent
	latePause    = 2 * time.Second
	voterRespite = 3 * time.Second
	// When the log is late everywhere, the learners take about this long to hear it from a voter, the heaviest first.
	doubtSpread = 30 * time.Second
	grudgeTime  = 30 * time.Second
)

// goal is why a node is looking for a parent, in order of urgency.
type goal uint8

const (
	content   goal = iota
	climbing       // a slot higher up may be free
	late           // the parent is failing, but may recover
	displaced      // the parent wants its slot back
	orphaned
)

type attempt struct {
	link    Link
	address string
	at      time.Duration
	open    bool
	took    time.Duration // to open
	racing  bool          // no Join is sent unless it wins
}

// search is the hunt for a parent. It goes in rounds: each asks every address once.
type search struct {
	goal      goal
	queue     []string
	asked     []string
	failed    []string
	attempts  []attempt
	nextAt    time.Duration
	pause     time.Duration
	startedAt time.Duration
	rounds    int
	timeouts  int
	slowest   time.Duration // of its handshakes, up to askTimeout; the longer it is, the longer others get
	witnesses int           // the relays that were found to have no more than this node
	answered  bool          // someone has, since the search began
	outrun    bool          // some source is known to be well ahead, so the fault is not the voters'

	known    []string // learners heard of lately, newest last
	banned   grudges  // they forged, and are not asked
	suspects grudges  // they were slow, so they are asked last, and may displace nobody
}

func (n *Node) seek(g goal, first []string) {
	n.endSearch()
	n.search.goal, n.search.startedAt = g, n.now
	n.search.queue = slices.Clone(first)
	if g != climbing {
		n.search.queue = append(n.search.queue, n.candidates()...)
	}
}

func (n *Node) endSearch() {
	for _, a := range n.search.attempts {
		n.do(Close, a.link)
	}
	n.search = search{known: n.search.known, banned: n.search.banned, suspects: n.search.suspects}
}

// candidates lists whom to ask: the nearest ancestors first, and the voters last.
func (n *Node) candidates() (list []string) {
	for i := len(n.parent.path) - 2; i > 0; i-- {
		list = append(list, n.parent.path[i].Address)
	}
	list = list[:min(len(list), 3)]
	if len(n.parent.path) == 2 {
		list = append(list, n.parent.path[0].Address)
	}
	known := n.shuffled(n.Peers())
	return slices.Concat(list, known[:min(len(known), 2)], n.shuffled(n.cfg.Seeds), n.shuffled(n.voters))
}

func (n *Node) shuffled(addresses []string) []string {
	out := slices.Clone(addresses)
	n.cfg.Random.Shuffle(len(out), func(i, j int) { out[i], out[j] = out[j], out[i] })
	return out
}

// ask dials the next address, if one is due.
func (n *Node) ask() {
	s := &n.search
	if s.goal == content {
		return
	}
	if len(s.attempts) > 0 && n.now-s.attempts[0].at > max(askTimeout, 3*s.slowest) {
		n.do(Close, s.attempts[0].link)
		if s.timeouts++; !n.lenient() {
			s.fail(s.attempts[0].address)
		}
		s.attempts = s.attempts[1:]
		if n.cutOff() {
			n.backOff()
		}
	}
	n.settleRace()
	waiting := len(s.attempts) > 0 && n.now-s.attempts[len(s.attempts)-1].at < hedgeDelay
	if n.now < s.nextAt || waiting || len(s.attempts) == maxAttempts || n.cutOff() && len(s.attempts) > 0 {
		return
	}
	if !n.dialNext() {
		n.endRound()
	}
}

func (n *Node) dialNext() bool {
	address, ok := n.nextAddress()
	if ok {
		link := n.Accept()
		n.search.attempts = append(n.search.attempts, attempt{link: link, address: address, at: n.now})
		n.effects = append(n.effects, Effect{Action: Dial, Link: link, Address: address})
	}
	return ok
}

// Connected reports that a dialled link is open. Only now is the Join made: after a slow handshake,
// an old position would make any source seem to be ahead.
func (n *Node) Connected(now time.Duration, link Link) {
	n.now = now
	a := n.search.attempt(link)
	if a == nil {
		return
	}
	a.open, a.took = true, now-a.at
	n.search.slowest = min(askTimeout, max(n.search.slowest, a.took))
	switch {
	case a.racing:
		n.settleRace()
	case n.search.goal == climbing && farther(a.took, n.parent.took) && !slices.Contains(n.voters, a.address):
		n.search.take(link)
		n.do(Close, link)
	default:
		n.join(link)
	}
}

func (n *Node) join(link Link) {
	s := &n.search
	join := Join{
		Hop: Hop{n.cfg.ID, n.cfg.Address}, Class: n.cfg.Class, Weight: n.weight(), At: n.watch.at,
		Late: s.goal == late && !s.outrun, Optional: s.goal == climbing, Failed: slices.Clone(s.failed),
	}
	if join.Optional {
		join.Leaving = n.parent.address
	}
	n.send(link, join)
}

// cutOff says that the node has asked everyone and heard nothing, not even from its parent, so its own
// link is down. It then asks one at a time and rests between, for what a herd leaves pending
// all arrives in the moment that the outage ends.
func (n *Node) cutOff() bool {
	return n.search.goal == late && n.search.rounds > 0 && !n.search.answered && n.now-n.watch.arrivedAt > askTimeout
}

func (n *Node) nextAddress() (string, bool) {
	s := &n.search
	for len(s.queue) > 0 && len(s.asked) < maxAsks {
		address := s.queue[0]
		s.queue = s.queue[1:]
		if n.worthAsking(address) {
			s.asked = append(s.asked, address)
			return address, true
		}
	}
	return "", false
}

func (n *Node) worthAsking(address string) bool {
	s := &n.search
	pending := slices.ContainsFunc(s.attempts, func(a attempt) bool { return a.address == address })
	switch {
	case address == "", address == n.cfg.Address, pending, slices.Contains(s.asked, address), s.banned.has(address, n.now):
		return false
	case address == n.parent.address:
		return s.goal == late && s.rounds > 0 // the connection alone may be at fault
	case slices.Contains(n.voters, address):
		// When the voters stall, every learner is late. Only the top ones need to ask them.
		everywhere := n.parent.repairing || s.witnesses > 0
		return s.goal != late || s.outrun || !everywhere || len(n.parent.path) <= 2 || n.now > n.watch.doubtAt
	}
	return s.rounds > 0 || !s.suspects.has(address, n.now)
}

// endRound starts over. Whoever was asked in vain counts as having failed, which lets the
// next round displace a relay that takes a slot and gives none.
func (n *Node) endRound() {
	s := &n.search
	if s.goal == climbing {
		if len(s.attempts) == 0 {
			n.endSearch()
		}
		return
	}
	if unanswered := len(s.attempts) > 0 || s.timeouts > 0; !unanswered || !n.lenient() {
		for _, address := range slices.Backward(s.asked) {
			s.fail(address)
		}
	}
	s.rounds++
	s.asked, s.queue = nil, n.candidates()
	n.backOff()
}

// lenient says that a slow network may be why some do not answer, as when a herd starts. Naming them as
// failed would have this node displace them, with all below them.
func (n *Node) lenient() bool {
	s := &n.search
	slow := s.timeouts <= maxAttempts || s.slowest > askTimeout/3
	return s.goal != late && slow && n.now-s.startedAt < grudgeTime
}

func (n *Node) backOff() {
	s := &n.search
	least, most := firstPause, orphanPause
	if s.goal == late && !s.outrun {
		least, most = 2*firstPause, latePause
	}
	s.pause = min(most, max(least, 2*s.pause))
	s.nextAt = n.now + s.pause/2 + n.upTo(s.pause)
}

func (n *Node) upTo(d time.Duration) time.Duration {
	return time.Duration(n.cfg.Random.Int64N(int64(d) + 1))
}

func (n *Node) onWelcome(link Link, m Welcome) {
	s := &n.search
	a, ok := s.take(link)
	switch {
	case !ok:
	case n.improves(a.address, m):
		n.adopt(a, m)
	default:
		n.do(Close, link)
		if s.goal == late {
			s.queue = append(s.queue, m.Peers...)
		}
	}
}

// improves reports whether a slot that was granted is better than staying.
func (n *Node) improves(address string, m Welcome) bool {
	p := &n.parent
	switch n.search.goal {
	case climbing:
		return !n.watch.ahead(n.now, m.At)
	case late:
		// If the fault was said to be further up and was not mended, any relay above may have said so falsely.
		above := slices.IndexFunc(p.path, func(h Hop) bool { return h.Address == address }) > 0
		doubted := above && p.repairing && n.search.rounds == 0
		return m.At.after(n.watch.at) && !m.Repairing && !doubted
	}
	return true
}

func (n *Node) onRedirect(link Link, m Redirect) {
	s := &n.search
	a, ok := s.take(link)
	if !ok {
		return
	}
	n.do(Close, link)
	if s.goal == climbing {
		return
	}
	s.learn(m.To)
	if m.Reason == NoSlot {
		s.outrun = true
		s.queue = slices.Concat(m.To, s.queue, n.candidates())
		s.queue = s.queue[:min(len(s.queue), 2*maxAsks)]
		if s.goal != late && !slices.ContainsFunc(m.To, func(a string) bool { return slices.Contains(n.voters, a) }) {
			n.race(len(m.To))
		}
		return
	}
	if s.goal != late || s.outrun {
		s.queue = append(s.queue, m.To...)
		return
	}
	// Only a voter's word is final: a relay could say this to keep those below it quiet.
	if m.Reason == NotAhead && slices.Contains(n.voters, a.address) {
		n.watch.forgive(n.now)
	} else if m.Reason == NotAhead && a.address != n.parent.address && n.watch.arriving(n.now) {
		if s.witnesses++; s.witnesses > 1 {
			n.watch.excuse(n.now)
		}
	}
	// The fault may lie above that node too, or the voters may have stopped. Then everyone
	// is asking, and should do so slowly. One refusal can be chance.
	if len(s.asked) > 1 {
		n.backOff()
	}
}

func (s *search) attempt(link Link) *attempt {
	if i := slices.IndexFunc(s.attempts, func(a attempt) bool { return a.link == link }); i >= 0 {
		return &s.attempts[i]
	}
	return nil
}

func (s *search) take(link Link) (attempt, bool) {
	i := slices.IndexFunc(s.attempts, func(a attempt) bool { return a.link == link })
	if i < 0 {
		return attempt{}, false
	}
	a := s.attempts[i]
	s.attempts, s.answered = slices.Delete(s.attempts, i, i+1), true
	return a, true
}

func (s *search) fail(address string) {
	s.failed = remember(s.failed, address, maxAddresses)
	s.known = slices.DeleteFunc(s.known, func(a string) bool { return a == address })
}

func (s *search) learn(addresses []string) {
	for _, address := range addresses {
		s.known = remember(s.known, address, maxKnown)
	}
}

// remember moves address to the end of list, and drops the oldest beyond limit.
func remember(list []string, address string, limit int) []string {
	list = append(slices.DeleteFunc(list, func(a string) bool { return a == address }), address)
	return list[max(0, len(list)-limit):]
}

// Peers lists other learners that this node has heard of lately, newest first.
func (n *Node) Peers() (peers []string) {
	for _, address := range slices.Backward(n.search.known) {
		if address != n.cfg.Address && !n.search.banned.has(address, n.now) && !slices.Contains(n.voters, address) {
			peers = append(peers, address)
		}
	}
	return peers
}

// grudges holds the last few addresses that misbehaved, each for grudgeTime.
type grudges []grudge

type grudge struct {
	address string
	at      time.Duration
}

func (g *grudges) add(address string, now time.Duration) {
	*g = append((*g)[max(0, len(*g)-maxAddresses):], grudge{address, now})
}

func (g *grudges) has(address string, now time.Duration) bool {
	return slices.ContainsFunc(*g, func(x grudge) bool { return x.address == address && now-x.at < grudgeTime })
}
