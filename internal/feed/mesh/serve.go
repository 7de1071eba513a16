package mesh

import (
	"errors"
	"math"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed/local"
	"tally/internal/feed/roster"
	"tally/internal/feed/route"
	"tally/internal/feed/stripe"
	"tally/internal/net/transport"
	"tally/verify"
)

const (
	// Beyond its children in the layout, a learner feeds as many again and spareChildren more: guests, detours,
	// and those whose roster differs from its own. A voter feeds spareHeads more in each stripe.
	spareChildren = 2 * stripe.Count
	spareHeads    = 3

	// linksEach bounds the queues and buffers that one name can fill. An honest one has one link, or two while it dials again.
	linksEach = 32

	// A node answers so many ranges at once, and for one name no more than an honest learner asks for.
	learnerRanges = 32
	voterRanges   = 8
	// Beyond the stream, a voter spends rangeFloor bytes a second on learners' ranges, and as much on a backlog.
	// While its commands are no slower for it, each may grow until it makes route.MostRate together with the log.
	rangeFloor = 24e6
	// rangeBytes ends a range at the next certificate, however many entries were asked for.
	rangeBytes = 8 << 20
	// A peer asks for a count of entries, and cannot know their size. So a range also ends once it is
	// leastRange longer than what its link has carried in about the last rangeTime.
	leastRange = 512 << 10
	rangeTime  = time.Second
	// A range that ends at a certificate shows by itself whether it is true, which is worth leastOverrun.
	leastOverrun = 32 << 10
	// partTime is how long a peer may take to read a megabyte of the range that it asked for.
	partTime = 30 * time.Second

	// Watchers are told of the log's growth every watchEach for each of them. A voter may have a whole herd, and sends
	// 500 such messages a second at most.
	watchEach      = 250 * time.Microsecond
	voterWatchEach = 2 * time.Millisecond
	leastWatch     = 2 * time.Millisecond
)

// Serve answers one connection of the mesh's protocol, until it ends.
func (n *Node) Serve(conn *transport.Conn) {
	l, err := n.open(n.ctx, conn, "")
	if err != nil {
		return
	}
	n.step(func(time.Duration) { n.addCaller(l) })
	_ = l.listen(n.answer) // A caller that hangs up or talks nonsense has only itself to tell.
	n.step(func(time.Duration) {
		n.callers = slices.DeleteFunc(n.callers, func(other *link) bool { return other == l })
		n.setAttestee(l, false)
		if l.subscribed.Stripes != 0 {
			n.admit()
		}
	})
}

// addCaller ends the oldest link of a name that has too many. The caller holds mu.
func (n *Node) addCaller(l *link) {
	namesakes := slices.DeleteFunc(slices.Clone(n.callers), func(other *link) bool { return other.name() != l.name() || other.ctx.Err() != nil })
	if len(namesakes) >= linksEach {
		namesakes[0].close()
	}
	n.callers = append(n.callers, l)
}

func (n *Node) answer(l *link, m message) error {
	switch m := m.(type) {
	case subscribe:
		n.step(func(time.Duration) { n.subscribe(l, route.Subscription(m)) })
	case want:
		n.answerWant(l, m)
	case fetch:
		n.step(func(time.Duration) { n.startRange(l, m) })
	case nonce:
		n.takeNonce(l, m)
	case census:
		m = n.checkSignatures(l, m)
		n.step(func(now time.Duration) { n.takeCensus(now, l, m) })
	case attend:
		n.step(func(time.Duration) { n.setAttestee(l, bool(m)) })
	case audit:
		n.answerAudit(l, m)
	default:
		if n.sealer == nil {
			return unexpected(m)
		}
		return n.sealer.answer(l, m)
	}
	return nil
}

func (n *Node) subscribe(l *link, s route.Subscription) {
	changed := s.Stripes != l.subscribed.Stripes
	l.subscribed = s
	if changed {
		n.admit()
	}
	if s.Watch {
		wait.Nudge(l.wake)
		wait.Nudge(n.watched)
	}
}

// admit chooses whom each stripe goes to: first the children that the layout names, and then others while there is room.
// One that is left out notices as it would any silent source. The caller holds mu.
func (n *Node) admit() {
	self, room := roster.Voters, 0
	if n.learner != nil {
		self, room = n.cfg.Name, spareChildren+n.learner.position.Children
	}
	n.subscribers = [2][stripe.Count][]*link{}
	callers := slices.DeleteFunc(slices.Clone(n.callers), func(l *link) bool { return n.learner != nil && l.Thin != n.cfg.Thin })
	named := map[string]bool{}
	for _, l := range slices.Backward(callers) { // Of two links under one name, the older is likely dead.
		l.admitted = 0
		if l.subscribed.Stripes != 0 && !named[l.name()] {
			named[l.name()] = true
			n.feed(l, l.subscribed.Stripes&n.layouts[forest(l.Thin)].Fed(l.name(), self))
		}
		l.laidOut = l.admitted != 0
	}
	var spares [2][stripe.Count]int
	spared := map[string]stripe.Set{} // A name gets one spare place in a stripe.
	for _, l := range callers {
		for s := range (l.subscribed.Stripes &^ l.admitted &^ spared[l.name()]).Each {
			if taken := &spares[forest(l.Thin)][s]; room > 0 || n.sealer != nil && *taken < spareHeads {
				*taken, room, spared[l.name()] = *taken+1, room-1, spared[l.name()]|1<<s
				n.feed(l, 1<<s)
			}
		}
	}
	if n.learner != nil {
		var served stripe.Set
		for _, l := range callers {
			served |= l.admitted
		}
		n.learner.policy.Serves(served)
	}
	// Relays come first. And each stripe has another order, or a child's twenty chunks would all reach it at once.
	for f, layout := range n.layouts {
		for s, links := range n.subscribers[f] {
			slices.SortFunc(links, func(a, b *link) int { return layout.Rank(a.name(), s) - layout.Rank(b.name(), s) })
		}
	}
}

func (n *Node) feed(l *link, stripes stripe.Set) {
	l.admitted |= stripes
	for s := range stripes.Each {
		list := &n.subscribers[forest(l.Thin)][s]
		*list = append(*list, l)
	}
}

// takers lists the subscribers that want one chunk of a block, which the caller must send them. The caller holds mu.
func (n *Node) takers(seal *stripe.Seal, index int) (links []*link) {
	s := seal.Stripe(index)
	for _, l := range n.subscribers[forest(seal.Thin)][s] {
		if !seal.Parity(index) || !l.subscribed.Lean.Has(s) {
			links = append(links, l)
		}
	}
	n.uplink.Offer(len(links)*int(seal.Length)/int(seal.Data), seal.Time)
	return links
}

// spread sends the chunks of a whole block that have not gone out yet. So a relay that missed its own chunk makes up for it.
func (n *Node) spread(b *block) {
	var takers [stripe.Count][]*link
	n.mu.Lock()
	for i := range (b.seal.Chunks() &^ b.passed).Each {
		takers[i] = n.takers(&b.seal, i)
	}
	b.passed = b.seal.Chunks()
	n.mu.Unlock()
	for i, links := range takers {
		n.sendChunk(b.whole, i, true, links...)
	}
}

func (n *Node) sendChunk(whole *stripe.Block, index int, pushed bool, links ...*link) {
	if len(links) == 0 {
		return
	}
	if c := whole.Chunk(index); c != nil {
		for _, l := range links {
			l.push(n.now(), chunk{c, pushed})
		}
	}
}

// answerWant sends nothing if the block is gone, and the peer then fetches a range.
func (n *Node) answerWant(l *link, m want) {
	var whole *stripe.Block
	n.mu.Lock()
	if b := n.blocks[m.Block]; b != nil {
		whole = b.whole
	}
	n.mu.Unlock()
	if whole == nil || !n.wanting.Await(l.ctx, l.name()) {
		return
	}
	// As with a range, a peer that hangs up keeps its slot until what it has spent is paid off.
	defer n.wanting.Release(l.name())
	chunks := m.Chunks & whole.Chunks()
	if !wait.Sleep(n.ctx, n.budget.Spend(uint64(chunks.Len())*(whole.End-whole.First)/uint64(whole.Data), entrySize(whole.End-whole.First, int(whole.Length)))) {
		return
	}
	for i := range chunks.Each {
		n.sendChunk(whole, i, false, l)
	}
}

func entrySize(count uint64, bytes int) uint64 { return uint64(bytes) / max(1, count) }

// busy follows a learner's refusal of a range for which it had no room. It answers no fetch, so an earlier release passes over it.
var busy = refusal{Serial: math.MaxUint32}

// startRange answers a fetch on a goroutine of its own, if there is room. The caller holds mu.
func (n *Node) startRange(l *link, m fetch) {
	if m == ping || n.cfg.Thin && !l.Thin || n.sealer != nil && n.sealer.leavesToStripes(l, m) {
		l.send(refusal{m.Serial})
		return
	}
	if !n.serving.Take(l.name()) {
		l.send(refusal{m.Serial})
		if n.learner != nil {
			l.send(busy)
		}
		return
	}
	n.tasks.Go(func() {
		defer n.serving.Release(l.name())
		if err := n.sendRange(l, m); err != nil {
			n.cfg.Logger.Debug("cannot serve entries", "from", m.From, "cause", err)
			l.send(refusal{m.Serial})
		}
	})
}

var errUnread = errors.New("the peer does not read what it asked for")

// sendRange sends as far as the first certificate at or after the range's end, or less if that is much, or an epoch ends first.
func (n *Node) sendRange(l *link, m fetch) error {
	span, err := n.rangeStart(m)
	if err != nil {
		return err
	}
	spans, limit := []local.Span{span}, min(rangeBytes, leastRange+l.carried(0))
	for from, bytes := span.First, 0; from < m.To && bytes < limit; {
		guess := min(m.To-from, rangeBytes) * max(64, entrySize(from-span.First, bytes))
		more, err := n.cfg.Log.Read(from, min(int(min(guess, rangeBytes)), limit-bytes))
		if err != nil {
			return err
		}
		if !l.Thin && n.learner != nil && more.Stripped(n.lost()) { // This learner was thin when it stored them.
			return errStripped
		}
		if bytes > 0 && !local.Mergeable(spans[len(spans)-1].Certificate, more.Certificate) {
			break
		}
		spans, from, bytes = append(spans, more), more.Certificate.Size, bytes+len(more.Entries)
	}
	if len(spans) > 1 {
		spans = spans[1:]
	}
	if tail, cut := cutTail(spans[len(spans)-1], m); cut {
		if err := n.sendSpan(l, m.Serial, tail, false); err != nil {
			return err
		}
		spans = spans[:len(spans)-1]
	}
	for i, span := range spans {
		if err := n.sendSpan(l, m.Serial, span, i == len(spans)-1); err != nil {
			return err
		}
	}
	return nil
}

// cutTail ends an exact range's last span at the range's end, unless that saves little, or leaves much without a certificate.
func cutTail(span local.Span, m fetch) (tail local.Span, cut bool) {
	if !m.Exact || m.From >= m.To || span.Certificate.Size <= m.To {
		return span, false
	}
	length := 0
	for range m.To - span.First {
		size, err := verify.EntrySize(span.Entries[length:])
		if err != nil {
			return span, false
		}
		length += size
	}
	tail = local.Span{First: span.First, Entries: span.Entries[:length]}
	tail.Certificate.Size = m.To
	// A span of several parts is cut in any case, since one of them might end there, and be taken for the last.
	return tail, length <= rangeBytes && (len(span.Entries)-length >= leastOverrun || len(span.Entries) > segmentBytes)
}

func (n *Node) sendSpan(l *link, serial uint32, span local.Span, last bool) error {
	parts, err := segments(span, l.Thin && !n.cfg.Thin)
	first := span.First
	for _, s := range parts {
		s.Certified = s.Certified && last
		// A peer that hangs up keeps its slot until what it has spent is paid off, or it could run the budget into any debt.
		wait.Sleep(n.ctx, n.budget.Spend(s.count, entrySize(s.count, len(s.Entries))))
		var ahead message
		if s.Certified {
			ahead = n.onward(s.Certificate)
		}
		if !l.sendSlowly(ahead, part{serial, first, s}, partTime) {
			l.close()
			return errUnread
		}
		l.carried(len(s.Entries))
		first += s.count
	}
	return err
}

// carried adds to the bytes of ranges that a link has sent of late, and returns them.
func (l *link) carried(bytes int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.node.now()
	l.sent, l.sentAt = l.sent*math.Exp(-float64(now-l.sentAt)/float64(rangeTime))+float64(bytes), now
	return int(l.sent)
}

// rangeStart is where a range begins: as asked, or at the first certificate from there on. That certificate is the span's.
func (n *Node) rangeStart(m fetch) (local.Span, error) {
	head := n.cfg.Log.Head()
	switch {
	case m.From >= m.To && (head.Size != m.From || head.Certificate.Size != m.From):
		return local.Span{}, errors.New("the log has moved on")
	case m.From >= m.To:
		return head.End(), nil
	case m.To > head.Size:
		return local.Span{}, errors.New("the log is not that long")
	case m.Aligned && m.From > n.cfg.Log.Oldest():
		before, err := n.cfg.Log.Read(m.From-1, 1)
		before.First, before.Entries = before.Certificate.Size, nil
		return before, err
	}
	return local.Span{First: m.From}, nil
}

// tellWatchers wakes the writers of the links that watch the log, which then say what it holds.
func (n *Node) tellWatchers() {
	each := watchEach
	if n.sealer != nil {
		each = voterWatchEach
	}
	for n.ctx.Err() == nil {
		next, watchers := n.cfg.Log.Head().Next, 0
		n.mu.Lock()
		for _, l := range n.callers {
			if l.subscribed.Watch {
				watchers++
				wait.Nudge(l.wake)
			}
		}
		n.mu.Unlock()
		if watchers == 0 {
			next = n.watched
		}
		wait.Sleep(n.ctx, max(leastWatch, time.Duration(watchers)*each))
		wait.For(n.ctx, next)
	}
}
