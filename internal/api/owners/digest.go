package owners

import (
	"tally/internal/api/proofpb"
	"tally/internal/storage/store"
	"tally/ledger"
	"tally/verify"
)

const (
	// digested is for how many of the newest entries the index keeps digests: about 50 MB if all their owners are followed.
	digested = 1 << 17
	// longestKept is the longest command that a digest holds.
	longestKept = 512
	// widestGap is how many unwanted entries cost less to read than a second call does.
	widestGap = 2
	slabBytes = 64 << 10
)

// Digest is what any follower needs of one entry. It never changes.
//
// Reading an entry for each of its owners in turn took three times as long as reading all once, in their order. See journal/branches.md.
type Digest struct {
	Time   int64
	Source verify.Hash
	Lines  []verify.Line
	// Thin is the entry without its attachment, as an update has it. It is nil if that would be long.
	Thin     []byte
	Attached bool

	sight  ledger.Sight // for any owner but the sender
	sender string       // of legs
}

// Sight says how an owner sees the entry.
func (d *Digest) Sight(owner string) ledger.Sight {
	if d.sight == ledger.Withheld && owner == d.sender {
		return ledger.Shown
	}
	return d.sight
}

// Digest reads an entry whose Place has none.
func (x *Index) Digest(index uint64) (*Digest, error) {
	record, err := x.replica.Store().Record(index)
	if err != nil {
		return nil, err
	}
	d := new(Digest)
	_, err = x.fill(d, index, record, nil)
	return d, err
}

// fill takes the digest's bytes from the room left in a slab, and returns the rest of that.
func (x *Index) fill(d *Digest, index uint64, record store.Record, slab []byte) ([]byte, error) {
	e, outcome := record.Entry, verify.ParseOutcome(record.Result)
	leaf, err := x.replica.Store().Leaf(index)
	switch d.sight = ledger.SightOf(e, ""); {
	case d.sight == ledger.Expiry:
		outcome.Result = nil
	case d.sight == ledger.Withheld:
		d.sender = ledger.SenderOf(e)
	case len(e.Command) <= longestKept:
		d.Thin = proofpb.AppendLinkedEntry(slab, e.Thin(), outcome.Result)
		slab = d.Thin[len(d.Thin):]
	}
	d.Time, d.Source, d.Lines = outcome.Time, ledger.SourceOf(leaf, outcome.Result), outcome.Lines
	d.Attached = len(e.Attachment) > 0 || e.Withheld != nil
	return slab, err
}

// digest reads the entries of a block that touch an owner who is being followed. It needs x.mu.
func (x *Index) digest(first uint64, b *block, size uint64) error {
	var wanted [blockEntries + widestGap + 1]bool
	for _, line := range b.lines {
		if at := x.owners[line>>32].followedAt; at != 0 && at+digested >= size {
			wanted[uint16(line>>16)] = true
		}
	}
	var slab []byte
	for from := 0; from < blockEntries; from++ {
		if !wanted[from] {
			continue
		}
		if b.digests == nil {
			b.digests = make([]Digest, b.end-first)
		}
		to := from + 1
		for next := to; next <= to+widestGap; next++ {
			if wanted[next] {
				to = next + 1
			}
		}
		err := x.replica.Store().Records(first+uint64(from), first+uint64(to), func(index uint64, record store.Record) (err error) {
			if cap(slab) < 2*longestKept {
				slab = make([]byte, 0, slabBytes)
			}
			if wanted[index-first] {
				slab, err = x.fill(&b.digests[index-first], index, record, slab)
			}
			return err
		})
		if err != nil {
			return err
		}
		from = to
	}
	return nil
}
