package consensus

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"tally/internal/recovery/rollback"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// A voter whose id window differs from its peers' expands the same values to another tail.
func TestSignaturesOfAnotherTailMakeNoCertificate(t *testing.T) {
	log := logtest.New("tails")
	seat, trust := log.Genesis.Membership.Seats[0], verify.NewTrust(log.History())
	c := must(New(Config{
		Identity: seat.Identity, Standing: rollback.Standing{Key: seat.Key}, Keys: []verify.PublicKey{seat.Key}, Trust: trust,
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

// Its own signature can count at once, when all that it rests on is durable already. The seat is then gone within one Flush.
func TestAVoterSurvivesSigningItsOwnRetirementLast(t *testing.T) {
	log := logtest.New("retirement")
	seat, next, canSign := log.Genesis.Membership.Seats[0], log.Next(0), false
	next.Seats[0].Identity = "newcomer"
	c := must(New(Config{
		Identity: seat.Identity, Standing: rollback.Standing{Key: seat.Key}, Keys: []verify.PublicKey{seat.Key}, Trust: verify.NewTrust(log.History()),
		Sign: func(t verify.Tail, seat int, _ verify.PublicKey) (verify.Signature, bool) {
			return verify.Sign(t, seat, log.Keys[seat]), canSign
		},
		IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: DefaultTiming(),
	}, []Record{Decided{Value: Value{Now: logtest.Start, Closes: true, Members: string(next.Entry().Command)}}}, Clock{}))
	c.Flush(Clock{})
	c.Synced(Clock{})
	tail := c.chain[0].tail
	c.Receive(Clock{}, log.Genesis.Membership.Seats[1].Identity, Signature{Position{}, tail.Chain, verify.Sign(tail, 1, log.Keys[1])})
	canSign = true
	if out := c.Flush(Clock{}); len(out.Commits) != 1 || c.seated() {
		t.Errorf("it commits %v, and is %s", out.Commits, c.Report().State)
	}
}

// Its disk may have lost another vote in that slot.
func TestAnUnprovenVoterSignsNoMereVote(t *testing.T) {
	log := logtest.New("vote")
	seat, vote := log.Genesis.Membership.Seats[0], Proposal{topPriority, 1, Value{Now: logtest.Start}}
	for name, tc := range map[string]struct {
		standing rollback.Standing
		signs    bool
	}{
		"proven":   {rollback.Standing{Key: seat.Key}, true},
		"unproven": {rollback.Standing{Key: verify.PublicKey{1}, Cause: rollback.CauseNoMark}, false},
	} {
		signed := false
		c := must(New(Config{
			Identity: seat.Identity, Standing: tc.standing, Keys: []verify.PublicKey{seat.Key, tc.standing.Key}, Trust: verify.NewTrust(log.History()),
			Sign: func(t verify.Tail, seat int, _ verify.PublicKey) (verify.Signature, bool) {
				signed = true
				return verify.Sign(t, seat, log.Keys[seat]), true
			},
			IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: DefaultTiming(),
		}, []Record{Recorder{}.record(firstStep, vote)}, Clock{}))
		c.UseCounts()
		if err := c.Resume(Permit{ID: 7, Keys: [seats]verify.PublicKey{tc.standing.Key, {2}}}); err != nil {
			t.Fatal(err)
		}
		c.Flush(Clock{})
		c.Synced(Clock{})
		if c.Flush(Clock{}); signed != tc.signs {
			t.Errorf("%s: it signs: %v", name, signed)
		}
	}
}
