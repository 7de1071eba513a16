package signature

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// agree fails unless Verify says what crypto/ed25519 does, before the key has a table and after.
func agree(t *testing.T, key, message, sig []byte) bool {
	t.Helper()
	want := ed25519.Verify(key, message, sig)
	for range usesUntilTable + 1 {
		if got := Verify(key, message, sig); got != want {
			t.Fatalf("got %v for key %x, message %x and signature %x", got, key, message, sig)
		}
		if negated := tableOf([32]byte(key)); negated != nil {
			if got := negated.accepts(key, message, sig); got != want {
				t.Fatalf("the table gave %v for key %x, message %x and signature %x", got, key, message, sig)
			}
			break
		}
	}
	return want
}

func signed(seed byte, length int) (key, message, sig []byte) {
	random := rand.NewChaCha8([32]byte{seed})
	key, private, _ := ed25519.GenerateKey(random)
	message = make([]byte, length)
	_, _ = random.Read(message)
	return key, message, ed25519.Sign(private, message)
}

func TestTrueSignaturesPassWithMoreKeysThanAreKept(t *testing.T) {
	for i := range 3 * keptKeys {
		key, message, sig := signed(byte(i), 20*i)
		if !agree(t, key, message, sig) || tableOf([32]byte(key)) == nil {
			t.Fatalf("key %d was refused, or got no table", i)
		}
	}
}

func TestEveryFlippedBitIsRefused(t *testing.T) {
	key, message, sig := signed(1, 8)
	for _, part := range [][]byte{sig, message, key} {
		for bit := range 8 * len(part) {
			part[bit/8] ^= 1 << (bit % 8)
			if agree(t, key, message, sig) {
				t.Fatalf("bit %d of %x does not matter", bit, part)
			}
			part[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestADamagedTableRefusesNoTrueSignature(t *testing.T) {
	key, message, sig := signed(200, 8)
	agree(t, key, message, sig)
	negated := tableOf([32]byte(key))
	*negated = *generator()
	if negated.accepts(key, message, sig) || !Verify(key, message, sig) {
		t.Fatal("the table's verdict stood, or it was not damaged")
	}
	signers.Purge()
}

func fromHex(s string) []byte {
	b, _ := hex.DecodeString(s)
	return b
}

func TestAnUnreducedScalarIsRefused(t *testing.T) {
	key, message, sig := signed(2, 100)
	carry := 0
	for i, b := range fromHex("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010") { // the group's order
		carry += int(sig[32+i]) + int(b)
		sig[32+i], carry = byte(carry), carry>>8
	}
	if agree(t, key, message, sig) {
		t.Fatal("S plus the group's order passed")
	}
}

// Ed25519 libraries differ on points of small order and on encodings that are not canonical.
func TestOddPointsAreJudgedAsTheStandardLibraryDoes(t *testing.T) {
	odd := [][]byte{
		fromHex("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"), // the identity, with y = p+1
		fromHex("0100000000000000000000000000000000000000000000000000000000000080"), // and with x = -0
	}
	eighth, err := new(edwards25519.Point).SetBytes(fromHex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))
	if err != nil {
		t.Fatal(err)
	}
	p := edwards25519.NewIdentityPoint()
	for range 8 {
		odd = append(odd, p.Add(p, eighth).Bytes())
	}
	verdicts := map[bool]int{}
	for _, key := range odd {
		for _, r := range odd {
			for message := range byte(8) {
				verdicts[agree(t, key, []byte{message}, slices.Concat(r, make([]byte, 32)))]++
			}
		}
	}
	if verdicts[true] == 0 || verdicts[false] == 0 {
		t.Fatalf("the verdicts were %v", verdicts)
	}
}

func TestDigitsThatCarry(t *testing.T) {
	for _, fill := range []byte{0x00, 0xff, 0x20, 0x1f, 0x82, 0x7d} {
		for length := range 33 {
			wide := make([]byte, sha512.Size)
			copy(wide, slices.Repeat([]byte{fill}, length))
			s, _ := edwards25519.NewScalar().SetUniformBytes(wide)
			for _, s := range []*edwards25519.Scalar{s, edwards25519.NewScalar().Negate(s)} {
				got := edwards25519.NewIdentityPoint()
				if generator().addTimes(got, s); got.Equal(new(edwards25519.Point).ScalarBaseMult(s)) != 1 {
					t.Fatalf("the wrong multiple for %x", s.Bytes())
				}
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	key, message, sig := signed(3, 40)
	f.Add(key, message, sig)
	f.Fuzz(func(t *testing.T, key, message, sig []byte) {
		if len(key) == ed25519.PublicKeySize && len(sig) == ed25519.SignatureSize {
			agree(t, key, message, sig)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	key, message, sig := signed(4, 270)
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			ed25519.Verify(key, message, sig)
		}
	})
	b.Run("tables", func(b *testing.B) {
		for b.Loop() {
			Verify(key, message, sig)
		}
	})
	b.Run("making a table", func(b *testing.B) {
		for b.Loop() {
			newTable(edwards25519.NewGeneratorPoint())
		}
	})
}
