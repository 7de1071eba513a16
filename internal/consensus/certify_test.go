package consensus

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// A voter whose id window differs from its peers' expands the same values to another tail.
func TestSignaturesOfAnotherTailMakeNoCertificate(t *testing.T) {
	log := logtest.New("tails")
	seat, trust := log.Genesis.Membership.Seats[0], verify.NewTrust(log.History())
	c := must(New(Config{
		Identity: seat.Identity, Standing: Standing{Key: seat.Key}, Keys: []verify.PublicKey{seat.Key}, Trust: trust,
		Sign: func(t verify.Tail, seat int, _ verify.PublicKey) (verify.Signature, bool) {
			return verify.Sign(t, seat, log.Keys[seat]), true
		},
		Verify: func(t verify.Tail, s verify.Signature, key verify.PublicKey) bool {
			return ed25519.Verify(key[:], t.Text(), s.Bytes[:])
		},
		IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: DefaultTiming(),
	}, []Record{Decided{Value: Value{Now: logtest.Start}}}, Clock{}))
	c.Flush(Clock{})
	c.Synced(Clock{})
	tail := c.chain[0].tail
	hear := func(seat int, signed verify.Tail) Output {
		c.Receive(Clock{}, log.Genesis.Membership.Seats[seat].Identity, Signature{Position{}, signed.Chain, verify.Sign(signed, seat, log.Keys[seat])})
		return c.Flush(Clock{})
	}
	other := tail
	other.Size++
	if out := hear(1, other); len(out.Commits) > 0 || len(out.Records) > 0 {
		t.Fatalf("it stores %v and commits %v", out.Records, out.Commits)
	}
	out := hear(2, tail)
	if len(out.Commits) != 1 {
		t.Fatalf("with the third voter's signature it commits %v", out.Commits)
	}
	if _, _, err := trust.Extend(*out.Commits[0].Block); err != nil {
		t.Error(err)
	}
}
