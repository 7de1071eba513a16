//go:build !purego

package multisha

import (
	"crypto/fips140"
	"crypto/sha256"
	"encoding/binary"
)

// lane is one hash's eight words, in the order that the SHA instructions want: f e b a h g d c.
type lane [8]uint32

// These are the constants of FIPS 180-4.
var (
	initial = lane{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372}
	rounds  = [64]uint32{
		0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
		0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
		0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
		0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
		0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
		0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
		0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
		0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
	}
)

// A node in FIPS mode keeps to the validated module.
var paired = hasSHA() && !fips140.Enabled()

func hasSHA() bool

// compress takes at least one block of each message into its lane.
//
//go:noescape
func compress(lanes *[2]lane, a, b *byte, blocks int, rounds *[64]uint32)

// hashPairs does the first jobs, and returns how many.
func (b *Batch) hashPairs() (jobs int) {
	for ; paired && jobs+1 < len(b.jobs); jobs += 2 {
		short, long := &b.jobs[jobs], &b.jobs[jobs+1]
		if short.size > long.size {
			short, long = long, short
		}
		lanes, common := [2]lane{initial, initial}, padded(short.size)
		compress(&lanes, &b.room[short.at], &b.room[long.at], common/sha256.BlockSize, &rounds)
		lanes[0].store(short.into)
		if rest := padded(long.size) - common; rest > 0 {
			compress(&lanes, &b.room[long.at+common], &b.room[long.at+common], rest/sha256.BlockSize, &rounds)
		}
		lanes[1].store(long.into)
	}
	return jobs
}

func (l *lane) store(sum *[sha256.Size]byte) {
	binary.BigEndian.PutUint64(sum[0:], uint64(l[3])<<32|uint64(l[2]))
	binary.BigEndian.PutUint64(sum[8:], uint64(l[7])<<32|uint64(l[6]))
	binary.BigEndian.PutUint64(sum[16:], uint64(l[1])<<32|uint64(l[0]))
	binary.BigEndian.PutUint64(sum[24:], uint64(l[5])<<32|uint64(l[4]))
}
