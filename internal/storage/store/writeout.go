package store

import "tally/internal/storage/disk"

// A store that nobody syncs, such as a learner's, takes its bytes to the disk as they come. Left to the
// next sync, a second of the log would arrive in one burst, and every other user of the disk would wait behind it.
const (
	// burstBytes is the most that a sync takes to the disk at once. More goes ahead of it in pieces.
	burstBytes = 4 << 20
	maxPiece   = 1 << 20

	endless = ^Position(0)
)

func (s *Store) keepWritingOut() {
	for s.pause(upkeepInterval, s.flushed) {
		for more := true; more && s.ctx.Err() == nil; {
			tiles, log := s.tiles.writeOut(endless, disk.Piece), s.log.writeOut(endless, disk.Piece)
			more = tiles || log
		}
	}
}

// Behind reports that the log is written faster than the disk takes it.
func (s *Store) Behind() bool {
	p := s.log.progress()
	return p.unclaimed()+burstBytes < p.written
}

// segmentEnd is how far a sync up to goal takes bytes to the disk, since it syncs whole files.
func (s *segments) segmentEnd(goal Position) Position {
	return (goal + s.length - 1) / s.length * s.length
}

// hurry writes out all but the last piece before limit, if a sync would otherwise make a burst.
func (s *stream) hurry(limit Position) {
	for least := Position(burstBytes); s.writeOut(limit, least); {
		least = maxPiece
	}
}

// writeOut takes one piece to the disk, if at least that many bytes wait before limit, and reports whether it did.
func (s *stream) writeOut(limit, least Position) bool {
	from, to := s.claim(limit, least)
	s.drain(from, to)
	return to > from
}

// claim makes a piece the caller's to write out.
func (s *stream) claim(limit, least Position) (from, to Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, to = s.unclaimed(), min(s.written, limit)
	if from+least > to {
		return from, from
	}
	s.claimed = min(from+maxPiece, to-to%disk.Piece)
	return from, s.claimed
}

// unclaimed is where the backlog starts.
func (p streamProgress) unclaimed() Position { return max(p.claimed, p.synced-p.synced%disk.Piece) }
