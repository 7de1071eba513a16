package store

import (
	"time"
)

// A sync that only overwrites has no new length or blocks to record, and takes about half as long. So a store that is
// synced often, which is a busy voter's, fills its next segment with zeros while it writes the present one.
// Zeros are no record, so Open takes them for the end of the log, as it does a torn tail.
const (
	// oftenSynced is in syncs a second. An idle voter makes about five.
	oftenSynced = 20
	// maxBlankGrowth, in bytes a second, is where the disk's bandwidth becomes dearer than its latency.
	maxBlankGrowth = 80 << 20
)

var zeros [maxChunk]byte

// keepBlanking leaves a segment unfinished if the disk is congested or full. The log then appends to it as to any other.
func (s *Store) keepBlanking() {
	var queue queueGauge
	var next Position
	for rest := time.Duration(0); s.pause(rest, nil); {
		end, growth := s.log.progress().end, s.growth.Load()
		start := end - end%s.log.length + s.log.length
		if next = max(next, start); !s.busy.Load() || growth > maxBlankGrowth {
			rest = upkeepInterval / 4
			continue
		}
		if next >= start+s.log.length {
			rest = writeDelay
			continue
		}
		if s.log.blank(next, zeros[:s.log.unit]) != nil {
			rest = upkeepInterval
			continue
		}
		took := s.log.drain(next, s.log.unit)
		next += s.log.unit
		rest = max(queue.note(took), gently(took, growth)).Truncate(time.Millisecond)
	}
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
	return s.write(at, zeros, false)
}

// awaitBlank comes before the first write to a segment. No later call of blank touches that segment.
func (s *stream) awaitBlank() {
	s.entering.Lock()
	defer s.entering.Unlock()
}
