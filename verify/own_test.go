package verify_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// The signatures here are this process's own, which the verifier remembers.
func TestAnOwnSignatureIsGoodOnlyForWhatItSigned(t *testing.T) {
	log := logtest.New("own")
	for range 64 {
		log.Fill(1)
		good := log.Certificate()
		if err := log.History().Check(good); err != nil {
			t.Fatal(err)
		}
		otherTail, otherBit, otherSeat := good, good, good
		otherTail.Root[0] ^= 1
		otherBit.Signatures[0].Bytes[40] ^= 1
		otherSeat.Signatures[0].Bytes = good.Signatures[1].Bytes
		for _, bad := range []verify.Certificate{otherTail, otherBit, otherSeat} {
			if err := log.History().Check(bad); !errors.Is(err, verify.ErrSignature) {
				t.Fatalf("a changed certificate gave %v", err)
			}
		}
	}
}

func TestAPrivateKeyThatHasChangedIsSoonFound(t *testing.T) {
	log := logtest.New("own")
	for range 100 {
		log.Fill(1)
		c := log.Certificate()
		seat := int(c.Signatures[0].Seat)
		public := log.History().Membership().Seats[seat].Key
		c.Signatures[0] = verify.Sign(c.Tail, seat, slices.Concat(make([]byte, ed25519.SeedSize), public[:]))
		if errors.Is(log.History().Check(c), verify.ErrSignature) {
			return
		}
	}
	t.Fatal("a hundred signatures by the wrong key all passed")
}
