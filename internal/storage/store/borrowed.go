package store

import (
	"errors"
	"hash/crc32"
)

// ErrSpoiled stops a store. None of the changed bytes has been written or read, so the next start is as after a crash.
var ErrSpoiled = errors.New("a batch changed in memory on its way to the disk; check the host's memory, and restart the node")

// borrowed is a record that has its place in the stream, and whose header and payload are not there yet.
type borrowed struct {
	extent
	headSum uint32 // of the data before the payload
	payload []byte
	sum     uint32 // that the payload must have
}

// StageBorrowing is Stage for a head and a large payload, and takes no time: whoever first writes or reads the record copies it.
// The caller must never change the payload. sum is its CRC-32C, which guards it until the record's own takes over.
func (s *Store) StageBorrowing(head, payload []byte, sum uint32) Position {
	s.journal.mu.Lock()
	defer s.journal.mu.Unlock()
	e := s.log.borrow(head, payload, sum)
	s.journal.add(e)
	return e.at
}

func (s *stream) borrow(head, payload []byte, sum uint32) extent {
	b := borrowed{headSum: checksum(head), payload: payload, sum: sum}
	s.mu.Lock()
	defer s.mu.Unlock()
	b.extent = extent{s.end + headerSize, recordLength(head, payload)}
	s.extend(headerSize)
	s.put(head)
	s.extend(len(payload))
	s.borrowed = append(s.borrowed, b)
	return b.extent
}

// owes reports whether a borrowed record starts before a position. The caller holds mu.
func (s *stream) owes(before Position) bool {
	return len(s.borrowed) > 0 && s.borrowed[0].at-headerSize < before
}

// fill completes the borrowed records that start before a position. It copies without mu, which Stage needs.
func (s *stream) fill(before Position) error {
	s.filling.Lock()
	defer s.filling.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.owes(before) {
		b := s.borrowed[0]
		var own uint32
		whole := b.headSum
		for rest := b.payload; len(rest) > 0; {
			room := s.chunkAt(b.end() - Position(len(rest)))
			s.mu.Unlock()
			n := copy(room, rest)
			own, whole, rest = crc32.Update(own, castagnoli, room[:n]), crc32.Update(whole, castagnoli, room[:n]), rest[n:]
			s.mu.Lock()
		}
		if own != b.sum {
			defer s.drained.Broadcast()
			return s.failure.set(ErrSpoiled)
		}
		header := encodeHeader(kindJournal, b.extent, whole)
		s.putAt(b.at-headerSize, header[:])
		s.borrowed[0], s.borrowed = borrowed{}, s.borrowed[1:]
	}
	return nil
}
