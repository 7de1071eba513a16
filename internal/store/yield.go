package store

import (
	"context"
	"time"

	"tally/internal/disk"
)

// What nobody waits for, which is all that a learner writes, gives way to the syncs of any voter on the same disk.
// It goes from the page cache to the disk through a disk.Pacer, and a sync then finds little left to do.
const (
	maxRest = 500 * time.Millisecond
	// maxYield is how long a sync that can wait does so.
	maxYield = time.Minute
	// burstBytes is the most that a sync takes to the disk at once. More goes ahead of it in steps of hurriedPiece.
	burstBytes   = 4 << 20
	hurriedPiece = 1 << 20

	endless = ^Position(0)
)

// keepWritingOut keeps the backlog small. Left to the next sync, a second of the log would reach the disk in one burst.
func (s *Store) keepWritingOut() {
	for s.pause(upkeepInterval, s.flushed) {
		s.tiles.giveWay(s.ctx, s.pacer, endless)
		s.log.giveWay(s.ctx, s.pacer, endless)
	}
}

// SyncGently is Sync for work that can wait. On a congested disk it takes up to a minute longer, or until ctx ends.
func (s *Store) SyncGently(ctx context.Context) error {
	goal := s.log.progress().end
	s.yieldBefore(ctx, goal, 0)
	return s.syncTo(goal)
}

// Behind reports that the log is written faster than a congested disk takes it.
func (s *Store) Behind() bool {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	return s.log.unclaimed()+burstBytes < s.log.written
}

// yieldBefore gently writes out what a sync of the log and one of the tiles, up to these positions, would write.
func (s *Store) yieldBefore(ctx context.Context, log, tiles Position) {
	ctx, cancel := context.WithTimeout(ctx, maxYield)
	defer cancel()
	s.log.giveWay(ctx, s.pacer, s.log.segmentEnd(log))
	s.tiles.giveWay(ctx, s.pacer, s.tiles.segmentEnd(tiles))
}

// segmentEnd is how far a sync up to goal takes bytes to the disk, since it syncs whole files.
func (s *segments) segmentEnd(goal Position) Position {
	return (goal + s.length - 1) / s.length * s.length
}

// giveWay writes out the whole pieces before limit, until ctx ends. It stops giving way while too much waits in the cache.
func (s *stream) giveWay(ctx context.Context, pacer *disk.Pacer, limit Position) {
	for ctx.Err() == nil {
		s.hurry(limit, s.maxBacklog)
		at, ok := s.claim(limit, disk.Piece, disk.Piece)
		if !ok {
			return
		}
		s.pace(ctx, pacer, at, at+disk.Piece)
	}
}

// hurry writes out, with no rest and no wait for a turn, until under backlog bytes are left before limit.
func (s *stream) hurry(limit, backlog Position) {
	for at, ok := s.claim(limit, backlog, hurriedPiece); ok; at, ok = s.claim(limit, backlog, hurriedPiece) {
		s.drain(at, at+hurriedPiece)
	}
}

// unclaimed is where the backlog starts. The caller holds mu.
func (s *stream) unclaimed() Position { return max(s.claimed, s.synced-s.synced%disk.Piece) }

// claim makes the next length bytes the caller's to write out, if at least backlog bytes are waiting before limit.
func (s *stream) claim(limit, backlog, length Position) (at Position, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at = s.unclaimed(); at+backlog > min(s.written, limit) {
		return 0, false
	}
	s.claimed = at + length
	return at, true
}
