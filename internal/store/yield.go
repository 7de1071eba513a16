package store

import (
	"time"
)

// A store that nobody syncs, which is a learner's, gives way on a disk that is congested: a voter's syncs may be
// in the same queue. Its bytes wait in the page cache meanwhile, and it puts off its own syncs and checkpoints.
const (
	// fairDelay is the queueing that about a third of the pieces may meet. Rests grow while more do, and shrink while fewer do.
	fairDelay = 2 * time.Millisecond
	maxRest   = 500 * time.Millisecond
	// maxYield is how long a store stays behind by choice, and how long it then has to catch up before it syncs anyway.
	maxYield = 30 * time.Second
	// behindBytes is more than a sync can take to the disk without holding up its neighbours.
	behindBytes = 4 << 20
	// minCatchUp, in bytes a second, applies to a log that has almost stopped growing.
	minCatchUp = 32 << 20
)

// queueGauge decides how long to rest between two pieces, from how much longer than usual they take.
type queueGauge struct{ usual, rest time.Duration }

// note takes the time that a piece took, and returns the rest before the next.
func (g *queueGauge) note(took time.Duration) time.Duration {
	switch {
	case g.usual == 0:
		g.usual = took
	case took < g.usual:
		g.usual += (took - g.usual) / 16
	default:
		g.usual += min(took-g.usual, fairDelay) / 1024
	}
	if queued := took - g.usual; queued > fairDelay {
		g.rest = min(max(g.rest*5/4, queued), maxRest)
	} else {
		g.rest = g.rest * 9 / 10
	}
	return g.rest
}

// gently is the rest that makes pieces go out a third faster than the log grows in a second.
func gently(took time.Duration, growth uint64) time.Duration {
	return max(maxChunk*time.Second/time.Duration(max(growth+growth/3, minCatchUp))-took, 0)
}

// yielder bounds the backlog that a gauge's rests leave.
type yielder struct {
	queueGauge
	limit       Position  // the most that may wait in the cache
	behindSince time.Time // zero unless resting has left a backlog
	gaveUp      bool      // on that backlog, which the next sync takes to the disk
}

// after takes the time that a piece took, the bytes that still wait and the log's growth in a second.
// It returns the rest before the next piece.
func (y *yielder) after(now time.Time, took time.Duration, backlog Position, growth uint64) time.Duration {
	y.note(took)
	switch {
	case backlog < behindBytes:
		y.caughtUp()
	case y.behindSince.IsZero() && y.rest > fairDelay:
		y.behindSince = now
	case y.behind() && (backlog > y.limit || now.Sub(y.behindSince) > 2*maxYield):
		y.gaveUp = true
	}
	return y.pace(now, took, backlog, growth).Truncate(time.Millisecond) // a timer fires up to a millisecond late
}

func (y *yielder) pace(now time.Time, took time.Duration, backlog Position, growth uint64) time.Duration {
	switch {
	case y.gaveUp || backlog > y.limit/2:
		return 0
	case !y.behind():
		return y.rest
	case now.Sub(y.behindSince) > maxYield:
		return gently(took, growth)
	}
	return max(y.rest, gently(took, growth)) // catching up at full speed would congest the disk again
}

func (y *yielder) behind() bool { return !y.behindSince.IsZero() && !y.gaveUp }

func (y *yielder) caughtUp() { y.behindSince, y.gaveUp = time.Time{}, false }

// Yielding reports that the store is giving way to others on its disk. A Sync would undo that, so work that
// needs one and can wait should do so.
func (s *Store) Yielding() bool { return s.yielding.Load() }

// keepWritingOut moves the log from the page cache to the disk, a piece at a time. Left to the next
// sync, a second of it would reach the disk in one burst.
func (s *Store) keepWritingOut() {
	y, piece := yielder{limit: cachedBytes()}, Position(maxChunk)
	var next Position
	backlog := func() Position {
		p := s.log.progress()
		next = max(next, p.synced-p.synced%piece)
		return p.written - next
	}
	for s.pause(upkeepInterval, s.flushed) {
		for backlog() >= piece {
			took := s.log.drain(next, piece)
			next += piece
			rest := y.after(time.Now(), took, backlog(), s.growth.Load())
			if s.yielding.Store(y.behind()); !s.pause(rest, nil) {
				return
			}
		}
		y.caughtUp()
		s.yielding.Store(false)
	}
}
