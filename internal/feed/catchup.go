package feed

import (
	"errors"
	"slices"
	"time"

	"tally/verify"
)

const (
	// farBehind is the gap, in entries, beyond which a node fetches from several sources.
	farBehind  = 100_000
	maxSources = 4
	// Sources take turns with stretches of about spanBytes. Each runs on to a certificate, so short
	// ones waste bytes; long ones do not fit the inbox, and leave the other sources idle.
	spanBytes = 12 << 20
	firstSpan = 8192
	// A pass is this many turns of each source. Then the span is fitted to the entries' size anew.
	passTurns = 16
	// shortestLap is the fewest entries that are worth a round trip.
	shortestLap = 256
	// stretchTime is how long one source may hold up the others.
	stretchTime = time.Second
)

var errNoSource = errors.New("no source that answers has the next entries")

// fetchFrom fetches side by side from the best of sources, and drops any that fails.
func (n *Node) fetchFrom(sources []*source, accept func(verify.Block) error) error {
	from := n.cfg.Log.Head().Size
	f := fetch{node: n, accept: accept, at: from, lapFrom: from, span: firstSpan}
	var holders []Holder
	for _, s := range sources {
		if !s.Thin || s.Oldest > from {
			holders = append(holders, s.holder())
		}
	}
	if err := n.checkGone(holders); err != nil {
		return err
	}
	f.choose(sources)
	for len(f.lanes) > 0 {
		to := f.goal()
		if f.at >= to {
			return nil
		}
		culprit, err := f.pass(min(to, f.at+passTurns*f.span*uint64(len(f.lanes))))
		if errors.Is(err, errLocal) {
			return err
		}
		if err != nil {
			if errors.Is(err, errForged) {
				Complain(n.cfg.Logger, culprit.address, err)
			}
			culprit.hangUp()
			f.lanes = slices.DeleteFunc(f.lanes, func(l *lane) bool { return l == culprit })
		}
	}
	return errNoSource
}

type fetch struct {
	node    *Node
	accept  func(verify.Block) error
	lanes   []*lane
	at      uint64 // the log is verified this far
	lapFrom uint64 // where it was when the goal was last set
	span    uint64
	// What has been fetched, to tell the mean size of an entry.
	bytes, count uint64
}

// lane is one source's part in a fetch.
type lane struct {
	*source
	inbox  *inbox
	latest uint64 // the size of its log when it last sent a block
}

// newLane starts reading from s.
func newLane(s *source) *lane {
	l := &lane{s, newInbox(), s.Size}
	go l.inbox.fill(s.ctx, s.conn)
	return l
}

// choose keeps the sources that hold most of what the best one does.
func (f *fetch) choose(sources []*source) {
	var best uint64
	for _, s := range sources {
		if s.holds(f.at) {
			best = max(best, s.Size)
		}
	}
	for _, s := range sources {
		if len(f.lanes) < maxSources && s.holds(f.at) && s.Size-f.at >= (best-f.at)/4*3 {
			f.lanes = append(f.lanes, newLane(s))
		}
	}
}

// goal is the size that all sources hold. Once that is reached, it moves on to what they have gained
// meanwhile, while each such lap is much shorter than the last.
func (f *fetch) goal() uint64 {
	offered, latest := uint64(forever), uint64(forever)
	for _, l := range f.lanes {
		offered, latest = min(offered, l.Size), min(latest, l.latest)
	}
	if f.at < offered || latest < f.at+shortestLap || latest-f.at > (f.at-f.lapFrom)/2 {
		return offered
	}
	for _, l := range f.lanes {
		l.Size = latest
	}
	f.lapFrom = f.at
	return latest
}

// pass fetches up to an index. If it fails, it names the source.
func (f *fetch) pass(to uint64) (*lane, error) {
	from, stride := f.at, f.span*uint64(len(f.lanes))
	for i, l := range f.lanes {
		r := request{From: min(to, from+uint64(i)*f.span), To: to, Span: uint32(f.span), Stride: uint32(stride)}
		if err := l.ask(r); err != nil {
			return l, err
		}
	}
	for turn := uint64(0); f.at < to; turn++ {
		l := f.lanes[turn%uint64(len(f.lanes))]
		if err := f.stretch(l, min(to, from+(turn+1)*f.span)); err != nil {
			return l, err
		}
	}
	f.span = max(16, min(1<<20, spanBytes*f.count/(f.bytes+1)))
	f.bytes, f.count = 0, 0
	return nil, nil
}

// stretch applies one source's blocks until the log has reached stop.
func (f *fetch) stretch(l *lane, stop uint64) error {
	allowed := stretchTime
	if len(f.lanes) == 1 {
		allowed = time.Minute
	}
	for f.at < stop {
		began := time.Now()
		a, err := l.inbox.take(time.After(allowed))
		allowed -= time.Since(began)
		if err != nil {
			return err
		}
		l.latest = max(l.latest, a.SourceSize)
		if a.Serial != l.serial || a.end == nil && a.Certificate.Size <= f.at {
			continue
		}
		block, err := f.node.vetted(a, l.source)
		if err != nil {
			return err
		}
		if err = f.accept(block); err == nil {
			f.at = block.Certificate.Size
		} else if err = judged(err); err != nil {
			return err
		}
		f.at = max(f.at, f.node.cfg.Log.Head().Size)
		f.bytes, f.count = f.bytes+uint64(a.bytes), f.count+block.Len()
	}
	return nil
}
