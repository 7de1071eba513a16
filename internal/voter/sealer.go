package voter

import (
	"crypto/ed25519"

	"tally/internal/feed/stripe"
	"tally/verify"
)

// Sealer returns a function that signs the feed's seals with one of this voter's keys, or nil if it does not hold that key.
// A seal's text cannot be taken for a tail's, and it vouches for nothing but relaying (R11).
func (v *Voter) Sealer(public verify.PublicKey) func(*stripe.Seal, verify.ClusterID) {
	for _, key := range v.keys.all() {
		if key.public() == public {
			return func(s *stripe.Seal, cluster verify.ClusterID) {
				copy(s.Signature[:], ed25519.Sign(key.private, s.Text(cluster)))
			}
		}
	}
	return nil
}
