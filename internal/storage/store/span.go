package store

import (
	"cmp"
	"errors"
	"fmt"

	"tally/internal/hashing"
	"tally/verify"
)

// Span is a block as it is stored: nothing in it has been parsed or hashed.
type Span struct {
	First, Count uint64
	Entries      []byte // their encodings end to end, full or thin
	Ending
}

// Block parses and hashes the span.
func (s Span) Block() (verify.Block, error) {
	run, err := hashing.ParseRun(s.Entries)
	return verify.Block{First: s.First, Runs: []verify.Run{run}, Certificate: s.Certificate, Order: s.Order}, err
}

// errEnough ends a walk early.
var errEnough = errors.New("enough")

// Read returns the log from any index to a certificate: the first one, or a later one of the same
// epoch if that takes no more than maxBytes. From Size, it is the last block's ending alone, or ErrAhead
// if there is none. It serves peers, so it neither asks the archive nor waits for a repair.
// With ErrDamaged, the span's Entries are those before the damage, which a peer may need for its own repair.
func (s *Store) Read(from uint64, maxBytes int) (Span, error) {
	return current(s, func(v *view) (Span, error) {
		l, err := s.locate(v, from, maxBytes)
		if err != nil {
			return Span{}, err
		}
		if l.bytes > maxSpan {
			return l.readUncertified()
		}
		return l.Read()
	})
}

// maxSpan is the most that a peer takes under one certificate. Only the loss of certificates makes a span so long.
const maxSpan = 256 << 20

// readUncertified gives the start of a span as the entries before some damage, so that a peer asks another for the range.
func (l Located) readUncertified() (Span, error) {
	w := l.rows[0]
	w.slots, l.bytes = leading(w.slots, tileWidth)
	l.rows = []row{w}
	span, err := l.Read()
	return span, cmp.Or(err, fmt.Errorf("the certificates after index %d are %w", l.First, ErrDamaged))
}

// Located is a span whose entries are still to be read.
type Located struct {
	Span
	store *Store
	view  *view
	bytes int
	rows  []row
}

// Locate is the first and lesser part of Read, for a caller that reads consecutive spans side by side.
func (s *Store) Locate(from uint64, maxBytes int) (Located, error) {
	return current(s, func(v *view) (Located, error) { return s.locate(v, from, maxBytes) })
}

func (s *Store) locate(v *view, from uint64, maxBytes int) (Located, error) {
	l := Located{Span: Span{First: from}, store: s, view: v}
	switch {
	case from < v.first():
		return l, v.pruned()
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
		return l, err
	}
	l.Count, l.Ending, l.bytes = end.size-from, ending, end.bytes
	err = s.eachTile(v, from, end.size, func(t *tile, first uint64, slots []slot) error {
		l.rows = append(l.rows, row{t, first, slots})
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
	l.Entries = make([]byte, 0, l.bytes)
	for _, w := range l.rows {
		var err error
		if l.Entries, err = l.store.readRow(r, l.Entries, w, byChecksum); err != nil {
			if err = l.store.overtaken(l.view, err); errors.Is(err, ErrDamaged) {
				l.store.repairs.request(w.first)
			}
			return l.Span, err
		}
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
	for _, w := range l.rows {
		for i := range w.slots {
			results = append(results, w.slots[i].result)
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
