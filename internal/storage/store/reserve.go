package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/storage/archive"
)

// Retention stops at the newest snapshot. If the log took all the room that pruning frees, the next snapshot would need
// room, and room would need a snapshot. So the log waits for retention before it takes a snapshot's room. It does not wait
// once retention has freed all that it can, since only more log can bring the next snapshot.
const (
	// reserveSlack is for what is appended between two looks at the disk, and for the index and the checkpoints.
	reserveSlack = 8 << 20
	// reserveStep is the most log between two looks.
	reserveStep = 1 << 20
	// reservePatience is how long the log waits for one step of pruning. The archive may be down.
	reservePatience = 10 * time.Second
)

var (
	errReserved          = fmt.Errorf("%w, but for the room of the next snapshot", ErrFull)
	errReservedToExtract = fmt.Errorf("%w, but for the room to set aside what the archive may have lost", ErrFull)
)

type reserve struct {
	holding atomic.Bool // the log is waiting

	mu       sync.Mutex
	snapshot uint64 // bytes
	freeable func() uint64
	lookAt   Position
	first    uint64    // where the log started when the last wait began
	began    time.Time // that wait

	extractsUntil time.Time
}

// KeepRoomFor has Ready keep room for a snapshot of so many bytes. freeable gives the index up to which retention can prune with no more log.
func (s *Store) KeepRoomFor(snapshot int64, freeable func() uint64) {
	r := &s.reserve
	r.mu.Lock()
	defer r.mu.Unlock()
	r.snapshot, r.freeable, r.lookAt = uint64(snapshot), freeable, 0
}

// KeepRoomToExtract has Ready keep room for ExtractBefore for a while, if the log may have a part of a pack that it cannot save.
// A loss stops pruning, so the disk may fill before the operator gives the pack up.
func (s *Store) KeepRoomToExtract(d time.Duration) {
	if s.options.Thin || s.First()%archive.PackSize != 0 {
		s.reserve.mu.Lock()
		defer s.reserve.mu.Unlock()
		s.reserve.extractsUntil = time.Now().Add(d)
	}
}

// extractRoom is for a copy of the first pack with its index. A prune frees only whole files.
func (s *Store) extractRoom() uint64 {
	first := s.First()
	end := first - first%archive.PackSize + archive.PackSize
	if end > s.Size() {
		return 0
	}
	return 2*s.BytesBetween(first, end) + uint64(s.log.length) + reserveSlack
}

// patient says whether the log may wait on for retention to move its start.
func (r *reserve) patient(first uint64) bool {
	if r.began.IsZero() || first != r.first {
		r.first, r.began = first, time.Now()
	}
	return time.Since(r.began) < reservePatience
}

func (s *Store) checkReserve() error {
	if s.options.Retain == 0 {
		return nil
	}
	r, p := &s.reserve, s.log.progress()
	r.mu.Lock()
	defer r.mu.Unlock()
	extracts := time.Now().Before(r.extractsUntil)
	if r.freeable == nil && !extracts || p.end < r.lookAt {
		r.holding.Store(false)
		return nil
	}
	space, err := s.options.FS.Space(s.options.Dir)
	if err == nil && extracts && space.Free < min(s.extractRoom(), space.Total/4)+uint64(p.end-p.written) {
		r.holding.Store(true)
		return errReservedToExtract
	}
	// One snapshot may lie half written while the next is due. On a tiny disk the slack would be most of it.
	if need := 2*r.snapshot + min(reserveSlack, space.Total/16); err == nil && r.freeable != nil && space.Free < need+uint64(p.end-p.written) {
		if to, err := s.Surplus(r.freeable()); err == nil && to > s.First() && r.patient(s.First()) {
			r.holding.Store(true)
			return errReserved
		}
	}
	r.holding.Store(false)
	r.lookAt = p.end + reserveStep
	return nil
}
