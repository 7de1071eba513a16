package store

import (
	"time"

	"tally/internal/storage/disk"
)

// A sync that only overwrites has no new length or blocks to record, and takes about half as long. So a store that is
// synced often, which is a busy voter's, fills its next segment with zeros while it writes the present one.
// Zeros are no record, so Open takes them for the end of the log, as it does a torn tail.
const (
	// oftenSynced is in syncs a second. An idle voter makes about five.
	oftenSynced = 20
	// maxBlankGrowth, in bytes a second, is where the disk's bandwidth becomes dearer than its latency.
	maxBlankGrowth = 80 << 20
	// minBlankRate, in bytes a second, applies to a log that grows slowly.
	minBlankRate = 32 << 20
	// calmCache is the share of the page cache's limit beyond which others need the disk more than zeros do.
	calmCache = 0.25
)

var zeros [maxChunk]byte

// keepBlanking leaves a segment unfinished if the disk is congested or full. The log then appends to it as to any other.
func (s *Store) keepBlanking() {
	pacer := disk.NewPacer(s.options.FS, maxRest)
	var next Position
	for s.pause(time.Hour, s.quickened) {
		for rest := time.Duration(0); s.pause(rest, nil) && s.busy.Load() && s.growth.Load() <= maxBlankGrowth; {
			start := s.log.segmentEnd(s.log.progress().end + 1)
			if next = max(next, start); next >= start+s.log.length {
				rest = writeDelay
				continue
			}
			if next%burstBytes == 0 && s.options.FS.Unwritten() > calmCache {
				break
			}
			began := time.Now()
			if s.log.blank(next, zeros[:s.log.unit]) != nil {
				break
			}
			s.log.pace(s.ctx, pacer, next, next+s.log.unit)
			next += s.log.unit
			rest = (blankInterval(s.growth.Load()) - time.Since(began)).Truncate(time.Millisecond)
		}
	}
}

// blankInterval is the time for each chunk of zeros that has them go out a third faster than the log grows.
func blankInterval(growth uint64) time.Duration {
	return maxChunk * time.Second / time.Duration(max(growth+growth/3, minBlankRate))
}

// blank writes zeros into a segment, unless the stream has reached that segment.
func (s *stream) blank(at Position, zeros []byte) error {
	s.entering.Lock()
	defer s.entering.Unlock()
	if at-at%s.length <= s.progress().end {
		return nil
	}
	if err := s.failure.get(); err != nil {
		return err
	}
	return s.write(at, zeros)
}

// awaitBlank comes before the first write to a segment. No later call of blank touches that segment.
func (s *stream) awaitBlank() {
	s.entering.Lock()
	defer s.entering.Unlock()
}
