package load

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"

	"tally/internal/base/hugepage"
	"tally/internal/testing/lab/scenario"
)

// noiseBytes is how much one sender attaches before its bytes come again. The other senders' lie between,
// and even this much is far more than any of the systems compresses together.
const noiseBytes = 64 << 20

// noise gives attachments as windows into random bytes that are made before the load, so that they cost no time and leave no garbage.
type noise struct {
	bytes     []byte
	next, lap int
}

// newNoise is for some number of commands. It does not follow the seed: no run may gain from what an earlier one stored.
func newNoise(commands int, classes []scenario.SizeClass) noise {
	largest := 0
	for _, class := range classes {
		largest = max(largest, class.Max)
	}
	var key [aes.BlockSize]byte
	_, _ = rand.Read(key[:])          // it never fails
	block, _ := aes.NewCipher(key[:]) // nor does this, with a key of that size
	bytes := hugepage.Make[byte](int(min(int64(commands+1)*int64(largest), noiseBytes)))
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(bytes, bytes)
	return noise{bytes: bytes}
}

func (n *noise) take(size int) []byte {
	if n.next+size > len(n.bytes) {
		n.lap++
		n.next = n.lap % (len(n.bytes) - size + 1) // Each lap starts a byte later, so attachments of one size differ too.
	}
	n.next += size
	return n.bytes[n.next-size : n.next : n.next]
}
