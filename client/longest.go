package client

import "tally/verify"

// Longest returns the verified certificate of the most entries that this process has met, if it has met any.
func (t *Trust) Longest() (verify.Certificate, bool) {
	t.witness.mu.Lock()
	defer t.witness.mu.Unlock()
	return t.witness.longest, t.witness.longest.Size > 0
}
