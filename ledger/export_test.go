package ledger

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
