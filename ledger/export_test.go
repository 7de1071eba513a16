package ledger

// EncodeLike stores the result in the encoding of another.
func (r Result) EncodeLike(other []byte) []byte {
	if other[0] == secondEncoding {
		return r.appendSecond(nil)
	}
	return r.Encode()
}
