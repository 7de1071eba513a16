package verify

// OfFacts reports whether a line is that of a facts entry which took effect, given the salt of the entry's result.
// Such a result is the one byte zero. The ledger gives that to no command, so under it the line is of holds that expired.
func (p LineProof) OfFacts(resultSalt Salt) bool {
	return saltedHash(resultSalt, []byte{0}) == p.ResultHash
}
