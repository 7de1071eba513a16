package store

import (
	"cmp"
	"errors"
	"fmt"

	"tally/internal/storage/archive"
	"tally/verify"
)

// Record is an entry with the state machine's result.
type Record = archive.Record

// row is consecutive entries of one tile.
type row struct {
	tile  *tile
	first uint64
	slots []slot
}

func (w row) slice(from, to int) row { return row{w.tile, w.first + uint64(from), w.slots[from:to]} }

// rigour is how stored entries are checked. A checksum misses a bit that flipped in memory before it was taken,
// and may itself be of such bytes, so the leaf hash has the last word.
type rigour bool

const (
	byChecksum rigour = false // for a peer, which hashes the entries itself
	byLeaf     rigour = true
)

func (w row) isSound(i int, raw []byte, how rigour) bool {
	if how == byChecksum && checksum(raw) == w.slots[i].sum {
		return true
	}
	e, err := verify.ParseEntry(raw)
	return err == nil && e.Leaf() == w.tile.leaf((w.first+uint64(i))%tileWidth)
}

// entries reads and checks a row's entries into buffer, and returns the length of those before the first failure.
func (r *reader) entries(buffer []byte, w row, how rigour) (n int, err error) {
	first, slots := w.first, w.slots
	for i := 0; i < len(slots); {
		whole, j := slots[i].bytes, i+1
		for ; j < len(slots) && slots[j].bytes.at == whole.end(); j++ {
			whole.length += slots[j].bytes.length
		}
		if err := r.read(buffer[n:][:whole.length], whole.at); err != nil {
			return n, fmt.Errorf("entry %d: %w", first+uint64(i), err)
		}
		for ; i < j; i++ {
			raw := buffer[n:][:slots[i].bytes.length]
			if !w.isSound(i, raw, how) {
				return n, fmt.Errorf("entry %d is %w", first+uint64(i), ErrDamaged)
			}
			n += len(raw)
		}
	}
	return n, nil
}

// batchBytes bounds what Records holds at once.
const batchBytes = 4 << 20

// Records calls yield for the entries from index from up to index to, each checked against its leaf.
// yield may keep them. It takes old ones from the archive, and repairs damaged ones first.
func (s *Store) Records(from, to uint64, yield func(index uint64, r Record) error) error {
	for from < to {
		batch, err := current(s, func(v *view) ([]Record, error) { return s.batch(v, from, to) })
		if err != nil {
			return err
		}
		for _, record := range batch {
			if err := yield(from, record); err != nil {
				return err
			}
			from++
		}
	}
	return nil
}

// Record returns the entry at index, as Records does.
func (s *Store) Record(index uint64) (Record, error) {
	batch, err := current(s, func(v *view) ([]Record, error) { return s.batch(v, index, index+1) })
	if err != nil {
		return Record{}, err
	}
	return batch[0], nil
}

// batch returns at least one of the records from index from up to index to.
func (s *Store) batch(v *view, from, to uint64) ([]Record, error) {
	if from >= v.size {
		return nil, v.ahead(from)
	} else if from < v.first() {
		return s.oldRecords(v, from, to)
	}
	t, err := s.tile(v, 0, from/tileWidth)
	if err != nil {
		return nil, err
	}
	slots, _ := leading(t.slots[from%tileWidth:], min(to, v.size)-from)
	if s.hasGivenUpAny(row{t, from, slots}) { // Its length may not be its slot's.
		slots = slots[:1]
	}
	buffer, err := s.readMending(v, row{t, from, slots})
	if err != nil {
		return nil, err
	}
	records := make([]Record, len(slots))
	for i := range slots {
		n := len(buffer)
		if i < len(slots)-1 {
			n = int(slots[i].bytes.length)
		}
		if records[i].Entry, err = verify.ParseEntry(buffer[:n:n]); err != nil {
			return nil, err
		}
		records[i].Result, buffer = slots[i].result, buffer[n:]
	}
	return records, nil
}

// leading returns up to count slots, fewer once they pass batchBytes, and the length of their entries.
func leading(slots []slot, count uint64) (_ []slot, size int) {
	n := 0
	for ; n < len(slots) && uint64(n) < count && size < batchBytes; n++ {
		size += int(slots[n].bytes.length)
	}
	return slots[:n], size
}

func (s *Store) readMending(v *view, w row) ([]byte, error) {
	r := cmp.Or(s.idle.take(), s.log.reader())
	entries, err := s.readRow(r, nil, w, byLeaf)
	if err == nil {
		s.idle.put(r)
		return entries, nil
	}
	r.close()
	defer r.close()
	entries, err = s.readRow(r, entries[:0], w, byLeaf)
	if err = s.overtaken(v, err); !errors.Is(err, ErrDamaged) {
		return entries, err
	}
	if why := s.repairs.mendEntries(w.first / tileWidth); why != nil {
		s.repairs.request(w.first)
		return nil, fmt.Errorf("%w: %w", err, why)
	}
	r.close()
	entries, err = s.readRow(r, entries[:0], w, byLeaf)
	return entries, s.overtaken(v, err)
}

// Result returns the state machine's result for the entry at index.
func (s *Store) Result(index uint64) ([]byte, error) {
	stored, err := s.storedOutcome(index)
	return verify.ResultOf(stored), err
}

// Outcome returns that result with the entry's time and lines.
func (s *Store) Outcome(index uint64) (verify.Outcome, error) {
	stored, err := s.storedOutcome(index)
	return verify.ParseOutcome(stored), err
}

func (s *Store) storedOutcome(index uint64) ([]byte, error) {
	return current(s, func(v *view) ([]byte, error) {
		if index >= v.size || index < v.indexed {
			record, err := s.Record(index)
			return record.Result, err
		}
		t, err := s.tile(v, 0, index/tileWidth)
		if err != nil {
			return nil, err
		}
		return t.slots[index%tileWidth].result, nil
	})
}

// Leaf returns the leaf hash of the entry at index. It knows that of every id that IDsAfter gives.
func (s *Store) Leaf(index uint64) (verify.Hash, error) {
	return current(s, func(v *view) (verify.Hash, error) {
		if index >= v.size {
			return verify.Hash{}, v.ahead(index)
		} else if index < v.indexed {
			return s.oldLeaf(v, index)
		}
		t, err := s.tile(v, 0, index/tileWidth)
		if err != nil {
			return verify.Hash{}, err
		}
		return t.leaf(index % tileWidth), nil
	})
}

func (v *view) ahead(index uint64) error {
	return fmt.Errorf("index %d is %w, which has %d entries", index, ErrAhead, v.size)
}

// PrunedError is ErrPruned with the index of the oldest entry that the store holds.
type PrunedError struct{ First uint64 }

func (e PrunedError) Error() string {
	return fmt.Sprintf("the answer needs entries %v, which starts at index %d", ErrPruned, e.First)
}

func (PrunedError) Unwrap() error { return ErrPruned }

func (v *view) pruned() error {
	return PrunedError{First: v.first()}
}
