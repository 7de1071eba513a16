package store

import (
	"errors"
	"math/bits"
	"math/rand/v2"
	"time"

	"tally/internal/storage/archive"
)

// segmentSizeFor keeps what retention cannot free, the rest of a segment, small beside what it keeps.
func segmentSizeFor(retain uint64) uint64 {
	if retain == 0 {
		return DefaultSegmentSize
	}
	return min(DefaultSegmentSize, uint64(1)<<bits.Len64(max(retain/16, 32<<10)))
}

// keepBounded archives the log, and drops what is both archived and surplus.
func (s *Store) keepBounded() {
	lastGood := time.Now()
	for wait := time.Duration(0); s.pause(wait, nil); {
		more, err := s.retain()
		if s.ctx.Err() != nil {
			return
		}
		if err == nil {
			lastGood = time.Now()
		}
		s.reportArchive(err, time.Since(lastGood))
		wait = retainPause()
		if more {
			wait = 0
		}
	}
}

// retainPause varies, so that one node writes a pack and the others find it there. Nodes in step would all write it.
func retainPause() time.Duration {
	return upkeepInterval/2 + rand.N(upkeepInterval) //nolint:gosec // It only spreads load.
}

// retain takes one step, and reports whether another is due at once.
func (s *Store) retain() (more bool, err error) {
	use, first := s.archiveUse(), s.First()
	if use.Keep {
		more, err = s.keepArchive(use)
	} else {
		s.archiving.current, s.archiving.vanished = nil, nil
	}
	if errors.Is(err, ErrPruned) && s.First() != first {
		return true, nil // A snapshot was installed meanwhile.
	}
	if s.options.Retain == 0 || use.Doubted || use.Keep && (!s.archiving.identified || s.archiving.vanished != nil) {
		return more, err
	}
	end, surplusErr := s.surplus(s.view.Load(), min(s.archiving.archived.Load(), s.floor.Load()))
	if surplusErr != nil || end <= first {
		return more, errors.Join(err, surplusErr)
	}
	// The entries may have been saved long ago, and this is the last moment at which they can be saved again.
	for group := first / archive.GroupSize; use.Keep && group*archive.GroupSize < end; group++ {
		if checkErr := s.check(group * archive.GroupSize); checkErr != nil {
			return false, errors.Join(err, checkErr)
		}
	}
	return more, errors.Join(err, s.prune(end))
}
