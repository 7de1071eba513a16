package ledger

import "tally/internal/references"

// EncodeLike stores the result in the encoding of another.
func (r Result) EncodeLike(other []byte) []byte {
	if other[0] == secondEncoding {
		return r.appendSecond(nil)
	}
	return r.Encode()
}

// ReferenceRows counts what grows with references in memory.
func (l *Ledger) ReferenceRows() (spent, blocks, runNames int) {
	return l.book.spent.Used(), l.book.blocks.Used(), l.book.runs.names.Used()
}

// PrefixOf is what a search for a reference lists.
func (l *Ledger) PrefixOf(owner, text string) references.Prefix {
	return references.Key(l.book.referenceKey(owner, text)).Prefix()
}

// RunNamesOverlap says that two rows of one name serve the same run.
func (l *Ledger) RunNamesOverlap() bool {
	for _, n := range l.book.namesBySlot {
		var served uint64
		for _, at := range n.runs {
			r := row(l.book.runs.names.Read(at))
			if r.u64(runNameRunAt) <= served {
				return true
			}
			served = r.u64(runNameRunAt) + uint64(r[runNameFurtherAt])
		}
	}
	return false
}
