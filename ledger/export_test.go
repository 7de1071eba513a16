package ledger

// EncodeLike stores the result in the encoding of another.
func (r Result) EncodeLike(other []byte) []byte {
	if other[0] == secondEncoding {
		return r.appendSecond(nil)
	}
	return r.Encode()
}

// Unentered is how many of an owner's payments by hand its next comparison must index.
func (l *Ledger) Unentered(owner string) int {
	n := l.book.namesByText[owner]
	return len(n.byHand.blocks)*blockRows - n.byHand.room() - n.entered
}
