package successor

import "tally/verify"

// CertifiedOf is the count for an estate that ends at a size, with no certificate there.
func CertifiedOf(continued *verify.History, size uint64) uint64 {
	return (&estate{proved: size}).certified(continued)
}
