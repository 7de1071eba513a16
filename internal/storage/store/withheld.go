package store

import (
	"errors"
	"slices"
	"strings"

	"tally/internal/storage/disk"
	"tally/verify"
)

// No peer has an attachment that a successor gave up, so damage to one cannot be mended in place. The node then goes on
// as its peers do, with the thin entry. That lies in a file beside the log's, and is used only while the full one is unsound.
const withheldSuffix = ".withheld"

func (s *segments) withheldName(at Position) string {
	return strings.TrimSuffix(s.name(at-at%s.length), segmentSuffix) + withheldSuffix
}

// withheldAt returns the thin entries that are kept for the file of a position. Damaged ones are fetched again.
func (s *segments) withheldAt(at Position) (verify.Run, error) {
	file, err := disk.ReadFile(s.fs, s.withheldName(at))
	if err != nil && !disk.IsLost(err) {
		return verify.Run{}, err
	}
	if run, err := verify.ParseRun(file); err == nil {
		return run, nil
	}
	return verify.Run{}, nil
}

// keepThin durably stores a verified entry's thin form, for the damaged one at a position.
func (m *repairer) keepThin(at Position, e verify.Entry) error {
	log := m.store.log
	m.patching.Lock()
	defer m.patching.Unlock()
	kept, err := log.withheldAt(at)
	if err = errors.Join(err, m.store.Err()); err != nil || at < log.progress().dropped {
		return err
	}
	return disk.WriteFile(log.fs, log.withheldName(at), e.Thin().Append(kept.Bytes()))
}

// bridgeThin lets a rebuild of the index pass the record at a position, whose checksum will never hold again.
func (m *repairer) bridgeThin(at Position) error {
	if err := m.store.checkpoint(); err != nil && !errors.Is(err, ErrFull) {
		return err
	}
	return m.writeBridge(at - at%m.store.log.length)
}

// readRow is reader.entries with a thin entry in the place of each that has lost such an attachment.
// It appends the entries before the first failure to buffer.
func (s *Store) readRow(r *reader, buffer []byte, w row, how rigour) ([]byte, error) {
	size := 0
	for i := range w.slots {
		size += int(w.slots[i].bytes.length)
	}
	buffer = slices.Grow(buffer, size)
	n, err := r.entries(buffer[len(buffer):][:size], w, how)
	if !errors.Is(err, ErrDamaged) || !s.hasGivenUpAny(w) {
		return buffer[:len(buffer)+n], err
	}
	for i := range w.slots {
		raw := make([]byte, w.slots[i].bytes.length)
		if _, err := r.entries(raw, w.slice(i, i+1), how); err != nil {
			if raw = s.thinOf(w.slots[i].bytes.at, w.tile.leaf((w.first+uint64(i))%tileWidth)); raw == nil {
				return buffer, err
			}
		}
		buffer = append(buffer, raw...)
	}
	return buffer, nil
}

func (s *Store) hasGivenUpAny(w row) bool {
	lost := s.options.Genesis.Lost()
	for i := range w.slots {
		if lost.Has(w.first + uint64(i)) {
			return true
		}
	}
	return false
}

// thinOf gives nil unless a thin entry is kept for a position.
func (s *Store) thinOf(at Position, leaf verify.Hash) []byte {
	kept, _ := s.log.withheldAt(at) // The caller reports the damage.
	for j := range kept.Len() {
		if kept.Leaf(j) == leaf {
			return kept.Slice(j, j+1).Bytes()
		}
	}
	return nil
}
