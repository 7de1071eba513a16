package store

import (
	"context"
	"time"

	"tally/internal/storage/disk"
)

// What nobody waits for, which is all that a learner writes, gives way to the syncs of any voter on the same disk.
// It goes from the page cache to the disk through a disk.Pacer, and a sync then finds little left to do.
const (
	maxRest = 500 * time.Millisecond
	// maxYield is how long a stream rests while it is behind. By default, Linux writes out what is 30 s old in one burst.
	maxYield = 20 * time.Second
	// It does the same once the cache holds too much. From this share of that limit, a stream that is behind neither rests nor grows.
	crowdedCache = 0.75
	// burstBytes is the most that a sync takes to the disk at once. More goes ahead of it in steps of hurriedPiece.
	burstBytes   = 4 << 20
	hurriedPiece = 1 << 20

	endless = ^Position(0)
)

// yielder is a stream's way to the disk. Whoever uses it takes it from a channel, and puts it back.
type yielder struct {
	pacer       *disk.Pacer
	behindSince time.Time // zero unless there is a backlog
}

// keepWritingOut keeps the backlog small. Left to the next sync, a second of the log would reach the disk in one burst.
func (s *Store) keepWritingOut() {
	for s.pause(upkeepInterval, s.flushed) {
		s.tiles.giveWay(s.ctx, endless)
		s.log.giveWay(s.ctx, endless)
	}
}

// SyncGently is Sync for work that can wait for a congested disk. It stops waiting when ctx ends.
func (s *Store) SyncGently(ctx context.Context) error {
	goal := s.log.progress().end
	s.log.giveWay(ctx, s.log.segmentEnd(goal))
	return s.syncTo(goal)
}

// Behind reports that the log is written faster than a congested disk takes it.
func (s *Store) Behind() bool { return s.log.behind() }

func (s *stream) behind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unclaimed()+burstBytes < s.written
}

func (s *stream) crowded() bool { return s.behind() && s.fs.Unwritten() > crowdedCache }

// segmentEnd is how far a sync up to goal takes bytes to the disk, since it syncs whole files.
func (s *segments) segmentEnd(goal Position) Position {
	return (goal + s.length - 1) / s.length * s.length
}

// giveWay gently writes out the whole pieces before limit, unless ctx ends first.
func (s *stream) giveWay(ctx context.Context, limit Position) {
	for more := true; more && ctx.Err() == nil; {
		select {
		case y := <-s.yielder:
			more = y.step(ctx, s, limit)
			s.yielder <- y
		case <-ctx.Done():
		}
	}
}

// step writes out one piece, and reports whether there was any.
func (y *yielder) step(ctx context.Context, s *stream, limit Position) bool {
	switch {
	case !s.behind():
		y.behindSince = time.Time{}
	case y.behindSince.IsZero():
		y.behindSince = time.Now()
	case time.Since(y.behindSince) > maxYield || s.crowded():
		y.pacer.SkipRest()
	}
	from, to := s.claim(limit, disk.MinPiece, Position(y.pacer.Piece()))
	s.pace(ctx, y.pacer, from, to)
	return to > from
}

// hurry writes out all but the last few pieces before limit, with no rest and no wait for a turn.
func (s *stream) hurry(limit Position) {
	for from, to := s.claim(limit, burstBytes, hurriedPiece); to > from; from, to = s.claim(limit, hurriedPiece, hurriedPiece) {
		s.drain(from, to)
	}
}

// claim makes up to most bytes the caller's to write out, or none if fewer than least are waiting before limit.
func (s *stream) claim(limit, least, most Position) (from, to Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, to = s.unclaimed(), min(s.written, limit)
	if from+least > to {
		return from, from
	}
	s.claimed = min(from+most, to-to%disk.MinPiece)
	return from, s.claimed
}

// unclaimed is where the backlog starts. The caller holds mu.
func (s *stream) unclaimed() Position { return max(s.claimed, s.synced-s.synced%disk.MinPiece) }
