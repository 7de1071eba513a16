package store

import (
	"errors"
	"fmt"

	"tally/internal/archive"
	"tally/verify"
)

// Record is an entry with the state machine's result.
type Record = archive.Record

// Span is a block as it is stored: nothing in it has been parsed or hashed.
type Span struct {
	First, Count uint64
	Entries      []byte // their encodings end to end, full or thin
	Ending
}

// Block parses and hashes the span.
func (s Span) Block() (verify.Block, error) {
	run, err := verify.ParseRun(s.Entries)
	return verify.Block{First: s.First, Runs: []verify.Run{run}, Certificate: s.Certificate, Order: s.Order}, err
}

// errEnough ends a walk early.
var errEnough = errors.New("enough")

// Read returns the log from any index to a certificate: the first one, or a later one of the same
// epoch if that takes no more than maxBytes. From Size, it is the last block's ending alone, or ErrAhead
// if there is none. It serves peers, so it neither asks the archive nor waits for a repair.
func (s *Store) Read(from uint64, maxBytes int) (Span, error) {
	return current(s, func(v *view) (Span, error) {
		l, err := s.locate(v, from, maxBytes)
		if err != nil {
			return Span{}, err
		}
		return l.Read()
	})
}

// Located is a span whose entries are still to be read.
type Located struct {
	Span
	store *Store
	view  *view
	bytes int
	slots [][]slot
}

// Locate is the first and lesser part of Read, for a caller that reads consecutive spans side by side.
func (s *Store) Locate(from uint64, maxBytes int) (Located, error) {
	return current(s, func(v *view) (Located, error) { return s.locate(v, from, maxBytes) })
}

func (s *Store) locate(v *view, from uint64, maxBytes int) (Located, error) {
	l := Located{Span: Span{First: from}, store: s, view: v}
	switch {
	case from < v.first():
		return l, v.pruned(from)
	case from > v.size || v.last == nil:
		return l, v.ahead(from)
	case from == v.size:
		l.Ending = *v.last
		return l, nil
	}
	r := s.log.reader()
	defer r.close()
	end, ending, err := s.findEnding(v, r, from, maxBytes)
	if err != nil {
		return l, s.overtaken(v, err)
	}
	l.Count, l.Ending, l.bytes = end.size-from, ending, end.bytes
	err = s.eachTile(v, from, end.size, func(_ *tile, _ uint64, slots []slot) error {
		l.slots = append(l.slots, slots)
		return nil
	})
	return l, err
}

// Read gives the span with its entries, or ErrPruned if retention has dropped them since.
func (l Located) Read() (Span, error) {
	if l.Count == 0 {
		return l.Span, nil
	}
	r := l.store.log.reader()
	defer r.close()
	l.Entries = make([]byte, l.bytes)
	rest, first := l.Entries, l.First
	for _, slots := range l.slots {
		n, err := r.entries(rest, first, slots)
		if errors.Is(err, ErrDamaged) {
			l.store.repairs.request(first)
		}
		if err != nil {
			return Span{}, l.store.overtaken(l.view, err)
		}
		rest, first = rest[n:], first+uint64(len(slots))
	}
	return l.Span, nil
}

// Hash reads the span and makes a block of it, for a verifier.
func (l Located) Hash() (verify.Block, error) {
	span, err := l.Read()
	if err != nil {
		return verify.Block{}, err
	}
	return span.Block()
}

// Results returns the result of each of the span's entries.
func (l Located) Results() [][]byte {
	results := make([][]byte, 0, l.Count)
	for _, slots := range l.slots {
		for i := range slots {
			results = append(results, slots[i].result)
		}
	}
	return results
}

// boundary is a place where a read can end.
type boundary struct {
	size  uint64
	bytes int // from the start of the read
	block Position
	epoch verify.Epoch
}

// findEnding chooses where a read ends. If the certificate there is damaged, the next of its epoch does as well.
func (s *Store) findEnding(v *view, r *reader, from uint64, maxBytes int) (end boundary, ending Ending, err error) {
	bytes := 0
	err = s.eachTile(v, from, v.size, func(_ *tile, first uint64, slots []slot) error {
		for i := range slots {
			entry := &slots[i]
			bytes += int(entry.bytes.length)
			if entry.ends == 0 {
				continue
			}
			if crossing := entry.epoch != end.epoch; end.block != 0 && (crossing || bytes > maxBytes) {
				if ending, err = v.endingAt(r, end); err == nil {
					return errEnough
				} else if crossing || !errors.Is(err, ErrDamaged) {
					return err
				}
			}
			end = boundary{first + uint64(i) + 1, bytes, entry.ends, entry.epoch}
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return end, ending, nil
	} else if err == nil {
		ending, err = v.endingAt(r, end)
	}
	return end, ending, err
}

func (v *view) endingAt(r *reader, end boundary) (Ending, error) {
	if end.size == v.size && end.epoch == v.last.Certificate.Epoch {
		return *v.last, nil // Perhaps of a later, empty block.
	}
	for _, closing := range v.closings {
		if closing.Certificate.Size == end.size {
			return closing, nil
		}
	}
	b, err := r.block(end.block)
	return b.ending, err
}

// entries reads and checks the entries of slots into buffer, and returns their length.
func (r *reader) entries(buffer []byte, first uint64, slots []slot) (n int, err error) {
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
			if n += len(raw); checksum(raw) != slots[i].sum {
				return n, fmt.Errorf("entry %d is %w", first+uint64(i), ErrDamaged)
			}
		}
	}
	return n, nil
}

// batchBytes bounds what Records holds at once.
const batchBytes = 4 << 20

// Records calls yield for the entries from index from up to index to, without hashing them.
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
	slots, size := leading(t.slots[from%tileWidth:], min(to, v.size)-from)
	buffer := make([]byte, size)
	if err := s.readMending(v, buffer, from, slots); err != nil {
		return nil, err
	}
	records := make([]Record, len(slots))
	for i := range slots {
		n := slots[i].bytes.length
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

func (s *Store) readMending(v *view, buffer []byte, first uint64, slots []slot) error {
	r := s.log.reader()
	defer r.close()
	_, err := r.entries(buffer, first, slots)
	if err = s.overtaken(v, err); !errors.Is(err, ErrDamaged) {
		return err
	}
	if why := s.mendEntries(first / tileWidth); why != nil {
		return fmt.Errorf("%w: %w", err, why)
	}
	r.close()
	_, err = r.entries(buffer, first, slots)
	return s.overtaken(v, err)
}

// Result returns the result of the entry at index.
func (s *Store) Result(index uint64) ([]byte, error) {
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

func (v *view) pruned(index uint64) error {
	return fmt.Errorf("index %d is %w, which starts at %d", index, ErrPruned, v.first())
}
