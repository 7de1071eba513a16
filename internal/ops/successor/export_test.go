package successor

import "tally/verify"

// CertifiedOf is the count for a recovered log that ends at a size, with no certificate there.
func CertifiedOf(continued *verify.History, size uint64) uint64 {
	return (&recoveredLog{proved: size}).certified(continued)
}
