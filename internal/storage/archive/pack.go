package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tally/verify"
)

// packer turns one pack's records into its objects.
type packer struct {
	pack uint64
	lost verify.Lost
	// salvage gives back what the archive has of a lost attachment.
	salvage func(index uint64, thin verify.Entry) (verify.Entry, error)
	emit    func(digest verify.Hash, part []byte) error // takes each part as it fills
	table   table
	ids     idIndex

	added, placed int // records so far, and those of them in emitted parts
	part          []byte
}

func newPacker(pack uint64, lost verify.Lost, salvage func(uint64, verify.Entry) (verify.Entry, error), emit func(verify.Hash, []byte) error) *packer {
	return &packer{pack: pack, lost: lost, salvage: salvage, emit: emit, ids: newIDIndex()}
}

func (p *packer) add(r Record) (err error) {
	switch index := p.pack*PackSize + uint64(p.added); {
	case p.added == PackSize:
		return errors.New("more records than were asked for")
	case len(r.Result) > maxRecord-2*verify.MaxPayload:
		return fmt.Errorf("a result of %d bytes is too large to archive", len(r.Result))
	case p.lost.Has(index): // Every node must write the same bytes, even one that has the attachment after all.
		if r.Entry, err = p.salvage(index, r.Entry.Thin()); err != nil {
			return err
		}
	case r.Entry.Withheld != nil:
		return ErrThin
	}
	start := len(p.part)
	p.part = r.append(p.part)
	size := len(p.part) - start
	if p.added == p.placed { // Records tend to be alike, and growing by steps copies a part five times over.
		p.part = slices.Grow(p.part, min(size*(PackSize-p.added)*9/8, partSize))
	}
	p.table.sizes[p.added] = uint32(size)
	for tree, leaf := range r.leaves() {
		p.table.hashes[tree][PackSize+p.added] = leaf
	}
	p.ids.add(r.Entry)
	p.added++
	if p.added < PackSize && len(p.part) < partSize {
		return nil
	}
	full, digest := p.part, sha256.Sum256(p.part)
	p.table.parts = append(p.table.parts, part{p.added - p.placed, digest})
	p.part, p.placed = nil, p.added
	return p.emit(digest, full)
}

// finish returns the pack's summary and head, given the summary of the pack before, if any.
func (p *packer) finish(previous summary) (summary, []byte, error) {
	if p.added != PackSize {
		return nil, nil, fmt.Errorf("%d records where a pack needs %d", p.added, PackSize)
	}
	p.table.grow()
	own, head := encodeHead(p.pack, previous, p.ids, &p.table)
	return own, head, nil
}

func encodeHead(pack uint64, previous summary, ids idIndex, t *table) (own summary, head []byte) {
	if pack > 0 {
		own = previous.peaks(pack - 1)
	}
	hashes := [trees]verify.Hash{t.hash(EntryTree, packLevel, 0), t.hash(ResultTree, packLevel, 0)}
	own = append(own, node{Hashes: hashes, IDs: ids.span})
	return own, slices.Concat(preface{own, previous}.encode(pack), closeSection(ids.fingerprints), t.encode())
}
