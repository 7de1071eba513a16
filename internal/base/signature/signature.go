// Package signature checks Ed25519 signatures of keys that sign again and again.
//
// It accepts exactly what crypto/ed25519 does: R must be the encoding of [S]B - [k]A (RFC 8032, with
// no cofactor). Most of that sum's cost is 253 doublings, which a table of each key's multiples saves.
// All inputs are public, so nothing here takes constant time.
//
// It is for nodes, whose answers their clients check again. Clients and audits rest on crypto/ed25519 alone.
package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/fips140"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
)

// A scalar is written in signed digits of digitBits, from -half to half-1. It is below 2^253, so the last digit never carries.
const (
	digitBits = 6
	half      = 1 << (digitBits - 1)
	digits    = 253/digitBits + 1
)

// table holds, at [i][d-1], a point times d times 2^(digitBits*i).
type table [digits][half]edwards25519.Point

func newTable(p *edwards25519.Point) *table {
	t := new(table)
	for i := range t {
		row := &t[i]
		row[0].Set(p)
		for d := 1; d < half; d++ {
			row[d].Add(&row[d-1], p)
		}
		p = new(edwards25519.Point).Double(&row[half-1])
	}
	return t
}

// addTimes adds the table's point, times s, to sum.
func (t *table) addTimes(sum *edwards25519.Point, s *edwards25519.Scalar) {
	var b [34]byte // little-endian, with room to read two bytes at the last digit
	copy(b[:], s.Bytes())
	// All terms are copied out first, so that their misses in the cache overlap.
	var terms [digits]edwards25519.Point
	var signed [digits]int
	carry := 0
	for i := range t {
		at := i * digitBits
		d := (int(b[at/8])|int(b[at/8+1])<<8)>>(at%8)%(2*half) + carry
		carry = (d + half) >> digitBits
		d -= carry << digitBits
		terms[i], signed[i] = t[i][max(d, -d, 1)-1], d
	}
	for i, d := range signed {
		if d > 0 {
			sum.Add(sum, &terms[i])
		} else if d < 0 {
			sum.Subtract(sum, &terms[i])
		}
	}
}

var generator = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint()) })

// A table takes 220 KB, and as long to make as about ten signatures take without it.
const (
	keptKeys       = 16
	usesUntilTable = 16
)

type signer struct {
	mu      sync.Mutex
	uses    int
	negated *table // of -A
}

var signers, _ = lru.New[[ed25519.PublicKeySize]byte, *signer](keptKeys) // It refuses only a size below one.

// tableOf returns nil until a key has been used often enough, and for ever if it is no point of the curve.
func tableOf(key [ed25519.PublicKeySize]byte) *table {
	s, known := signers.Get(key)
	if !known {
		s = new(signer)
		signers.Add(key, s)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.uses++; s.uses == usesUntilTable {
		if a, err := new(edwards25519.Point).SetBytes(key[:]); err == nil {
			s.negated = newTable(a.Negate(a))
		}
	}
	return s.negated
}

// Verify is ed25519.Verify. Only that refuses a signature, so a table that has changed in memory costs time and no more.
func Verify(key ed25519.PublicKey, message, sig []byte) bool {
	if len(key) == ed25519.PublicKeySize && len(sig) == ed25519.SignatureSize && !fips140.Enabled() {
		if negated := tableOf([ed25519.PublicKeySize]byte(key)); negated != nil && negated.accepts(key, message, sig) {
			return true
		}
	}
	return ed25519.Verify(key, message, sig)
}

// accepts needs the table of the key's negation.
func (t *table) accepts(key, message, sig []byte) bool {
	s, err := edwards25519.NewScalar().SetCanonicalBytes(sig[32:])
	if err != nil {
		return false
	}
	var small [512]byte
	digest := sha512.Sum512(append(append(append(small[:0], sig[:32]...), key...), message...))
	k, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // It refuses only another length.
	r := edwards25519.NewIdentityPoint()
	generator().addTimes(r, s)
	t.addTimes(r, k)
	return bytes.Equal(r.Bytes(), sig[:32])
}
