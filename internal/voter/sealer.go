package voter

import (
	"crypto/ed25519"

	"tally/internal/feed/stripe"
	"tally/verify"
)

// Sealer returns a function that signs the feed's seals with one of this voter's keys, or nil if it does not hold that key.
// A seal's text cannot be taken for a tail's, and it vouches for nothing but relaying (R11).
func (v *Voter) Sealer(public verify.PublicKey) func(*stripe.Seal, verify.ClusterID) {
	key := v.keyOf(public)
	if key == nil {
		return nil
	}
	return func(s *stripe.Seal, cluster verify.ClusterID) {
		copy(s.Signature[:], ed25519.Sign(key, s.Text(cluster)))
	}
}

// Attest is a replica.Signer. A statement is about entries that are certified already, so it promises nothing that a rollback could break.
func (v *Voter) Attest(public verify.PublicKey, s verify.Statement, cluster verify.ClusterID) (signature [ed25519.SignatureSize]byte, held bool) {
	key := v.keyOf(public)
	if key != nil {
		copy(signature[:], ed25519.Sign(key, s.Text(cluster)))
	}
	return signature, key != nil
}

func (v *Voter) keyOf(public verify.PublicKey) ed25519.PrivateKey {
	for _, key := range v.keys.all() {
		if key.public() == public {
			return key.private
		}
	}
	return nil
}
