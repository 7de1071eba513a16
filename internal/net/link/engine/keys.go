package engine

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
)

// keyLife is how many packets one key seals. With the largest packets that is 2³¹ blocks, well inside AES-GCM's limits.
const keyLife = 1 << 20

// keys are the keys of one sequence of packet numbers. A packet's number says which key it is under, so a change
// needs no message. Each secret is derived from the one before and replaces it, so old keys cannot be had again.
type keys struct {
	life                    uint64
	epoch                   uint64 // of current
	previous, current, next cipher.AEAD
	secret                  []byte // of the epoch after next
}

func newKeys(secret [32]byte, purpose string, life uint64) keys {
	k := keys{life: life, secret: expand(secret[:], purpose, sha256.Size)}
	k.current = k.derive()
	k.next = k.derive()
	return k
}

// of returns the key of a packet, or nil if its number is too far from those in use.
// So a forged number never costs a derivation.
func (k *keys) of(number uint64) cipher.AEAD {
	switch number / k.life {
	case k.epoch:
		return k.current
	case k.epoch + 1:
		return k.next
	case k.epoch - 1:
		return k.previous
	}
	return nil
}

// use notes a packet that has been sealed, or found authentic.
func (k *keys) use(number uint64) {
	if number/k.life > k.epoch {
		k.previous, k.current, k.next = k.current, k.next, k.derive()
		k.epoch++
	}
}

func (k *keys) derive() cipher.AEAD {
	key := expand(k.secret, "key", 16)
	k.secret = expand(k.secret, "next", sha256.Size)
	return must(cipher.NewGCM(must(aes.NewCipher(key))))
}

func expand(secret []byte, purpose string, length int) []byte {
	return must(hkdf.Expand(sha256.New, secret, "tally link 1 "+purpose, length))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("derive a key of a fixed length: %v", err))
	}
	return value
}
