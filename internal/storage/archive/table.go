package archive

import (
	"crypto/sha256"

	"tally/internal/base/wire"
	"tally/verify"
)

const (
	// partSize ends a part, and so bounds memory whatever the size of a pack's entries.
	partSize = 8 << 20
	// maxRecord bounds an entry together with its result.
	maxRecord = 64 << 20

	idsSize      = PackSize*4 + sha256.Size
	partRowSize  = 4 + sha256.Size
	leafRowsSize = PackSize * (int(trees)*sha256.Size + 4)
	maxTableSize = leafRowsSize + 4 + PackSize*partRowSize + sha256.Size
)

// table is the third section of a head: the leaves, and where each record lies.
type table struct {
	// hashes holds each tree as a heap: the root at 1, the children of i at 2i and 2i+1.
	hashes [trees][2 * PackSize]verify.Hash
	sizes  [PackSize]uint32
	parts  []part
}

// part is an object of consecutive records.
type part struct {
	records int
	digest  verify.Hash
}

func (t *table) hash(tree Tree, level int, n uint64) verify.Hash {
	width := uint64(PackSize >> level)
	return t.hashes[tree][width+n%width]
}

func (t *table) leaves(i int) [trees]verify.Hash {
	return [trees]verify.Hash{t.hashes[EntryTree][PackSize+i], t.hashes[ResultTree][PackSize+i]}
}

// grow computes the inner levels from the leaves.
func (t *table) grow() {
	for tree := range trees {
		heap := &t.hashes[tree]
		for i := PackSize - 1; i > 0; i-- {
			heap[i] = verify.NodeHash(heap[2*i], heap[2*i+1])
		}
	}
}

// length is the size of records i to j-1.
func (t *table) length(i, j int) (n int64) {
	for _, size := range t.sizes[i:j] {
		n += int64(size)
	}
	return n
}

func (t *table) encode() []byte {
	w := make(wire.Writer, 0, maxTableSize)
	for i, size := range t.sizes {
		for _, leaf := range t.leaves(i) {
			w.Raw(leaf[:])
		}
		w.U32(size)
	}
	w.U32(uint32(len(t.parts)))
	for _, p := range t.parts {
		w.U32(uint32(p.records))
		w.Raw(p.digest[:])
	}
	return closeSection(w)
}

func parseTable(raw []byte) (*table, error) {
	r, t := openSection(raw), new(table)
	for i := range t.sizes {
		for tree := range trees {
			r.Fill(t.hashes[tree][PackSize+i][:])
		}
		t.sizes[i] = r.U32()
	}
	t.parts, _ = parseParts(r) // Done gives the error.
	placed := 0
	for i, p := range t.parts {
		if t.length(placed, placed+p.records) > partSize+maxRecord {
			r.Fail("part %d is too large", i)
		}
		placed += p.records
	}
	if err := r.Done(); err != nil {
		return nil, err
	}
	t.grow()
	return t, nil
}

// parseParts reads the list of parts, which follows the leaves' rows.
func parseParts(r *wire.Reader) (parts []part, _ error) {
	placed := 0
	for range r.Count(partRowSize) {
		p := part{records: int(r.U32())}
		r.Fill(p.digest[:])
		if p.records <= 0 || p.records > PackSize-placed {
			r.Fail("part %d is empty or too large", len(parts))
			break
		}
		placed, parts = placed+p.records, append(parts, p)
	}
	if placed != PackSize {
		r.Fail("its parts hold %d records", placed)
	}
	return parts, r.Err()
}

func (r Record) append(dst []byte) []byte {
	return r.Entry.Append(AppendOutcome(dst, r.Result))
}

func parseRecord(raw []byte, mayBeThin bool) (record Record, err error) {
	r := wire.NewReader(raw)
	record.Result = ReadOutcome(r)
	record.Entry, err = verify.ParseEntry(r.Rest())
	if record.Entry.Withheld != nil && !mayBeThin {
		r.Fail("the attachment is left out")
	}
	if r.Err() != nil {
		return record, r.Err()
	}
	return record, err
}
