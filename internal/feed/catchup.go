package feed

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tally/verify"
)

const (
	// farBehind is the gap, in entries, beyond which a node fetches from several sources.
	farBehind = 100_000
	// streamable is the gap on which one source still gains.
	streamable = farBehind / 4
	// A source is asked for about spanBytes at a time. Each range runs on to a certificate, so short
	// ones waste bytes; long ones do not fit their inbox, and leave the source idle.
	spanBytes = inboxBytes / 2
	// firstSpan is the entries of a range while neither their size nor the sources' pace is known.
	firstSpan = 1024
	// shortestLap is the fewest entries that are worth a round trip.
	shortestLap = 256
	// A short lap is shared out too, in spans of at least a leastShare of the usual one.
	leastShare = 6
	// A learner's log is followed for tailTime after a fetch, unless it stands still for tailSilence.
	tailTime, tailSilence = time.Second, 100 * time.Millisecond
	// While a fetch waits, it looks for late ranges every lateCheck. After jamTime it frees the sources whose inboxes are full, and after stallTime it ends.
	lateCheck, jamTime, stallTime = 10 * time.Millisecond, 250 * time.Millisecond, time.Minute
)

var errNoSource = errors.New("no source that answers has the next entries")

// fetchFrom fetches side by side from the sources, and drops any that fails.
func (n *Node) fetchFrom(sources []*source, accept func(verify.Block) error) (*fetch, error) {
	from, began := n.cfg.Log.Head().Size, time.Now()
	f := &fetch{node: n, accept: accept, at: from, lapFrom: from, span: firstSpan, persists: n.cfg.Voter, news: make(chan struct{}, 1)}
	err := f.run(sources)
	n.logGain("fetched a gap in the log", sources, from, began, err, "waited", f.waited.Round(time.Millisecond))
	return f, err
}

func (f *fetch) run(sources []*source) error {
	n := f.node
	if err := f.checkGone(sources); err != nil {
		return err
	}
	for _, s := range sources {
		if s.holds(f.at) {
			f.lanes, f.to = append(f.lanes, n.newLane(s, f.news)), max(f.to, s.Size)
		}
	}
	defer f.abandon(func(*claim) bool { return true })
	for f.dropSpent(); len(f.lanes) > 0 && f.stalled < stallTime; f.dropSpent() {
		if f.to = f.goal(); f.at >= f.to {
			return nil
		}
		f.assign()
		next := slices.IndexFunc(f.claims, func(c *claim) bool { return c.From <= f.at && c.ready() })
		if next < 0 {
			f.await()
		} else if err := f.take(f.claims[next]); err != nil {
			return err
		}
	}
	return cmp.Or(f.checkGone(sources), errNoSource)
}

// checkGone goes by what the sources offer, until one has refused what it offered. In a successor, a thin learner offers its whole log.
func (f *fetch) checkGone(sources []*source) error {
	var holders []Holder
	for _, s := range sources {
		if s.Oldest > f.at || !s.Thin && !slices.Contains(f.refused, s) {
			holders = append(holders, s.holder())
		}
	}
	return f.node.checkGone(holders)
}

// fetch closes a gap in laps: the first to what the sources offered, and each later one to what they have gained meanwhile.
type fetch struct {
	node      *Node
	accept    func(verify.Block) error
	lanes     []*lane
	refused   []*source // those that lacked entries which they had offered
	claims    []*claim  // in the order of their starts; they overlap where one was late
	news      chan struct{}
	at        uint64 // the log is verified this far
	to        uint64 // where the lap ends
	lapFrom   uint64 // where it began
	lapBefore uint64 // the length of the lap that ended there
	span      uint64
	persists  bool          // The log may be waiting for this node, and a search for sources would cost it more than a slow lap wins.
	waited    time.Duration // for the sources
	stalled   time.Duration // the part of that since the last block
	// What has been fetched of late, to tell the mean size of an entry.
	bytes, count uint64
}

func byLatest(a, b *lane) int { return cmp.Compare(a.latest.Load(), b.latest.Load()) }

// tail follows the source that is furthest on, for a moment. A voter's peers send it their lanes once it is near, and it then
// needs the feed only until those meet its log. It would fall back out of their reach during each search for new sources.
func (f *fetch) tail(accept func(verify.Block) error) error {
	l := slices.MaxFunc(f.lanes, byLatest)
	if l.latest.Load() > f.at+streamable {
		return nil // One source would not gain on such a log.
	}
	defer time.AfterFunc(tailTime, l.hangUp).Stop()
	began := time.Now()
	err := f.node.stream(l, tailSilence+l.took/2, accept)
	f.node.logGain("streamed the log", []*source{l.source}, f.at, began, err)
	if errors.Is(err, errLocal) {
		return err
	}
	return nil
}

// goal is the lap's end, as far as any source that is left holds it. Once that is reached, it moves on to the most that one has gained
// meanwhile, while each such lap is much shorter than one of the last two. Sources send far ahead, so after a long lap
// their sizes are old, and the next is too short to judge by. A voter goes on while it gains at all, until a stream can take over.
func (f *fetch) goal() uint64 {
	if f.at < f.to {
		return min(f.to, slices.MaxFunc(f.lanes, byLatest).latest.Load())
	}
	to, before := f.at, max(f.at-f.lapFrom, f.lapBefore)
	for _, l := range f.lanes {
		latest := l.latest.Load()
		if lap := latest - min(latest, f.at); lap >= shortestLap && lap <= before/2 || f.persists && lap > streamable && lap <= before {
			to = max(to, latest)
		}
	}
	f.lapFrom, f.lapBefore = f.at, f.at-f.lapFrom
	return to
}

func (f *fetch) abandon(which func(*claim) bool) {
	f.claims = slices.DeleteFunc(f.claims, func(c *claim) bool {
		gone := which(c)
		if gone {
			c.abandon()
		}
		return gone
	})
}

// dropSpent lets go of the ranges that the log has passed, and of each failed source, unless it sent the next blocks before that.
func (f *fetch) dropSpent() {
	f.abandon(func(c *claim) bool { return c.To <= f.at })
	for _, l := range slices.Clone(f.lanes) {
		if err := l.failure.Load(); err != nil && !slices.ContainsFunc(f.claims, func(c *claim) bool { return c.lane == l && c.From <= f.at }) {
			f.drop(l, *err)
		}
	}
}

// drop hangs up on a source, and leaves its ranges to the others.
func (f *fetch) drop(l *lane, cause error) {
	if errors.Is(cause, errForged) {
		Complain(f.node.cfg.Logger, l.address, cause)
	} else if e, ended := errors.AsType[end](cause); ended && e.Reason == endMissing {
		f.refused = append(f.refused, l.source)
	}
	l.hangUp()
	f.abandon(func(c *claim) bool { return c.lane == l })
	f.lanes = slices.DeleteFunc(f.lanes, func(other *lane) bool { return other == l })
}

// await waits a moment for the sources.
func (f *fetch) await() {
	began := time.Now()
	select {
	case <-f.news:
	case <-time.After(lateCheck):
	}
	f.waited, f.stalled = f.waited+time.Since(began), f.stalled+time.Since(began)
	if f.stalled > jamTime { // Where entries grow, a range overflows its inbox, and its source could never take over the one that is late.
		f.abandon(func(c *claim) bool { return c.From > f.at && c.inbox.full.Load() })
	}
}

// take applies the next block of a range. It fails only if this node does.
func (f *fetch) take(c *claim) error {
	a, err := c.inbox.takeMerged(nil, f.node.mergedBytes(c.lane.source))
	if err == nil && a.Certificate.Size > f.at {
		err = f.apply(a, c.lane.source)
	}
	if err == nil || errors.Is(err, errLocal) {
		return err
	}
	f.drop(c.lane, err)
	return nil
}

func (f *fetch) apply(a *arrival, s *source) error {
	block, err := f.node.vetted(a, s)
	if err != nil {
		return err
	}
	if err = f.accept(block); err == nil {
		f.at, f.stalled = block.Certificate.Size, 0
	} else if err = judged(err); err != nil {
		return err
	}
	f.at = max(f.at, f.node.cfg.Log.Head().Size)
	if f.bytes > spanBytes {
		f.bytes, f.count = f.bytes/2, f.count/2
	}
	f.bytes, f.count = f.bytes+uint64(a.bytes), f.count+block.Len()
	f.span = max(leastShare, min(1<<20, spanBytes*f.count/(f.bytes+1)))
	return nil
}
